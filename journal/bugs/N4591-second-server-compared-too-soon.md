# N4591. The simulator compared two servers before authors had offered their writes

**Found by** the simulator, in seeds 9700055 and 9700498 of 1,500. The fault was the judge's.

**How it showed.** "Two answers": a second server had a saved write that the first had listed as a gap.

**Cause.** With no custody, that write was left only in its author's memory. Since [N4400](N4400-author-not-asked-for-its-saved-writes.md), an author offers such writes once a ping has told it that the rebuild is over. The judge took the first server's answer half a second after that end. With 15 s more, the first server had the write too.

**Fix.** If the history lacks a living phone's saved write, the judge lets 30 s pass first. The comparison is as exact as it was.

**Test.** The story `an-author-offers-a-saved-write-after-the-rebuild`, which failed before.
