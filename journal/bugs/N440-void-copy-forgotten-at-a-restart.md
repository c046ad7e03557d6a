# N440. A restarted server forgot a copy whose line then turned void

**Found by** a review of N386's fix, and then shown in a test.

**It showed** as `whole`, without a write that a phone's copy held, and with that copy named nowhere. The server had admitted the copy, restarted, and then learnt that the server which had made its line was revoked.

**Cause.** N386's fix went through the clients in memory, which a restart or a reload empties.

**Fix.** It goes through the roster's void lines, and restates each for which this server's store has boots. Those were stored already. A line that only the revoked server vouches for is still not waited for.

**Tests.** `TestACopyWhoseLineTurnsVoidIsAwaitedAfterARestart`, and `TestNoCopyIsAwaitedOnARevokedServersWordAlone` for the other side.

**What it broke.** An independent tester (a model) upgraded a site at which 0.5.0 had since given the copy the phone's own line, and the other device a new one. The fix then made a third line, and waited for ever for a phone that was connected.
A void line is no longer restated if its device has been heard on the phone's own, and the phone has another. `TestAVoidCopyThatHasSinceBeenAdmittedIsNotAwaitedTwice` failed before that.

**Cost.** A folder of an earlier release that had heard such a copy waits for it again, until it comes or is written off.
