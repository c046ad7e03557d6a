# N425. A phone with a forged last copy did not erase itself at the close

**Found by** the simulator, seed 92024425. **Open.** It came too late for an attempt.

**It shows** as a phone that stays unerased. The phone forges, and reports the only copy of nine entries that are written off. The server asks for them and keeps nothing of the answer, so no archive has them and the phone is not released.

**Cause.** Not found. The phone should have deleted a forged copy ([N281](N281-forged-run-blocks-erasure.md)). Its roster and the server's had both been damaged, so it may be unable to check that seal, much as in [N280](N280-term-with-no-opening-at-the-close.md).

**Test.** `TestDrawnSchedulesThatStillWait/N425`, which is expected to fail.
