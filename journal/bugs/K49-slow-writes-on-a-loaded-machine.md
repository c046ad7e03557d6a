# K49. Writes once took 1,334 ms to be safe on a loaded machine

**Found by** the project's own records. A slow disk gives it every time. **It is a stated limit of promise 5.**

**It showed** once, on 600752d with seed 501, during two phones' first syncs, at a load of about 150 on 32 cores.

**The first attempt.** The long backlog and that act were played with that seed, confined to three cores beside 14 busy loops, which is the same load for each core.

| Program | 99 of 100 writes, ordinary day | During first syncs | The machine's longest stall |
| --- | --- | --- | --- |
| 600752d | 381 ms | 385 ms | 141 ms |
| 0.5.0 | 356 ms | 327 ms | 139 ms |

So a shortage of processor time alone does not explain it, and first syncs add nothing.

**The second** played that act with that seed at a load of over 100 on 32 cores, with `strace` adding a delay to each sync of the server and the phones. Each is one run.

| Added to each sync | 99 of 100 writes, ordinary day | During first syncs |
| --- | --- | --- |
| Nothing | 247 ms | 253 ms |
| 50 ms | 1,134 ms | 1,541 ms |
| 100 ms | 1,854 ms | 3,596 ms |

That has the shape of the first sighting, whose disk was shared and was not measured.

**Cause.** A write waits for commits in a row on its author, the server and its keepers, and often for one that is under way before each. A commit is two syncs, of the log and of the manifest.
No limit can hold on every disk, since no copy counts before it is synced.

**What lost.** Not syncing the manifest halved the wait, from 1.8 or 2.0 s to 1.0 or 1.1 at 100 ms. But that sync is what tells a bad bit in the last confirmed write from a write that never finished.

Tried again for R25, on the test with 100 ms syncs, it gave 1.2 to 1.3 s at p99 in three runs, against 4.4 and 4.6 s. That still misses the second, so it was not kept.

**The check** keeps its limit of a second. It waits for a steady machine before it times a spell, and prints the longest that the machine took meanwhile to wake and sync a byte.

**Test.** `TestEveryWriteBecomesSafeOnDisksThatTakeATenthToSync`.
