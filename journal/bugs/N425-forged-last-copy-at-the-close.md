# N425. A sound last copy was not fetched from a phone that had sent a forged one

**Found by** the simulator, seed 92024425.

**It showed** as nine entries that stayed written off, and a phone that did not erase itself at the close. The phone kept its copy, so nothing was lost.

**Cause.** The phone had a sound run and a forged one of the same positions, and answered with the forged one. The server refused it, and does not ask a connection again for what it has failed to give. The phone then found the forgery and set it aside, but still held the same positions.

**Fix.** A phone whose scrub sets a run aside says so in its next report, as it does when unreadable runs come back. The server then asks again.

**Cost.** One more look at that phone for each bad run.

**Test.** The story `closing-with-a-forged-last-copy`, which fails without the fix. It rests on exact timing.
