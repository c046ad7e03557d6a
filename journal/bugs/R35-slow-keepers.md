# R35: four slow keepers delayed other phones' writes

**Found by** the simulator, when `keepers-that-fall-behind` was played with other seeds. A write took over 1.5 s to be safe in 2 of 20.

**Cause.** The server's patience with a keeper grows by the median of the last 15 confirmations. Slow keepers confirm many batches at once, and so filled all 15.

**Fix.** A confirmation that took over a second is left out if other keepers have already made its batch safe. Where every keeper is slow the batch is still unsafe, so patience grows as before.

**Test.** That story with seed 100, in `TestStoriesWithManySeeds`. It now passes on 40 seeds of 40.

**Cost.** None is known. It was not measured in a drill at the peak.

R35's other half, `copies-of-a-backlog-fill-the-room-there-is`, passes on 30 seeds of 30, where 11 failed. It is not known which change did that.
