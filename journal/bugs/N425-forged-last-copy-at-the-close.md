# N425. A sound last copy was not fetched from a phone that had sent a forged one

**Found by** the simulator, seed 92024425. **Open.** It came too late for an attempt.

**It shows** as nine entries that stay written off, and a phone that does not erase itself at the close. The phone keeps its copy, so nothing is lost.

**Cause.** The phone had a sound run and a forged one of the same positions, and answered with the forged one. The server refused it, and does not ask a connection again for what it has failed to give. The phone then found the forgery and set it aside, but still held the same positions. No later request was seen. A new connection should be asked afresh, which was not tried.

**Test.** `TestDrawnSchedulesThatStillWait/N425`, which is expected to fail.
