# N84. Two phones that were said to be enough could not give a write

**Found by** the simulator, seed 62004744: one of 15,000 schedules.

**It showed** as a phone whose spoiled share still counted 11 s after its start.

**Cause.** After a start a phone checks its shares in steps, and rests three times as long as a step took (K6). It has no clock within a step, so a pause
of 9 s passed for a slow disk, and it rested for 27 s. An app that is opened and pocketed does the same.

**Fix.** The rest goes by the shorter of the last two steps. A slow disk makes every step long, and a pause only one.

**Test.** `TestAPauseDoesNotPutOffTheCheckOfShares`. The seed passes with this fix and the checker as it was.

**The checker** meant to excuse a phone for good if it was paused in its first 10 s, but looked for that in a tick, which a paused phone does not get.
That excuse is gone. The 10 s now count the time that the phone has run.

**Wrong guesses.** That the plan to forget pages had outrun their shares. A story that was written to show the fault passed without the fix: a sync's sample found the share first.

**Cost.** A slow disk takes one more step before its first rest.
