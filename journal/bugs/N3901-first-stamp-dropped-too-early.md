# N3901. Phones were released from a first stamp before it was back in the history

**Found by** a review, after [N3900](N3900-way-back-cut-before-the-first-stamp.md). **Fixed.**

**It showed** in simulated time. A phone brings its copy of a write that a revoked server had stamped, and the write is stamped again. The phones with the first stamp come later, and the server dies just after.
With every phone there, its replacement listed the record at the later place for good. That breaks promise 3.

**Cause.** Two rounds run on their own timers. One seals such a stamp in its place, every half second. The other, every second, calls an excluded entry salvaged and lets phones drop it, once its event is safe in the history.
The second stamp made that true at once. If that round came first, the exception ended and the only copies of the first stamp were dropped.

**Fix.** An event whose entry is to go back to its own position counts as settled only once the ledger has that entry. The earliest stamp is then the one that must be safe.

**Test.** `TestAFirstStampIsBackAndSafeBeforeItsExcludedRunIsDropped` has the phones come at five points of the round. Two of them failed before.

**Cost.** Such a run is dropped a second or two later. A site with a revoked server goes through its stored entries twice more each second.
