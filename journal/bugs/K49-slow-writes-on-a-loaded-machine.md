# K49. Writes once took 1,334 ms to be safe on a loaded machine

**Found by** the project's own records. **Not shown again, after an attempt. No cause is known.**

**It showed** once, on 600752d with seed 501, during two phones' first syncs, at a load of about 150 on 32 cores.

**The attempt.** The long backlog and that act were played with that seed, confined to three cores beside 14 busy loops, which is the same load for each core.

| Program | 99 of 100 writes, ordinary day | During first syncs | The machine's longest stall |
| --- | --- | --- | --- |
| 600752d | 381 ms | 385 ms | 141 ms |
| 0.5.0 | 356 ms | 327 ms | 139 ms |

So a shortage of processor time alone does not explain it, and first syncs add nothing. A safe write waits for three syncs in a row, so a disk that others were filling is the likeliest cause. That was not tried, since the disk is shared. The first run measured nothing of its machine.

**What changed.** The limit is still a second. The check waits for a steady machine before it times a spell, and prints the longest that the machine took meanwhile to wake and sync a byte. A second miss will say whose it is.

**Test.** The claim itself, in every whole run. Nothing makes it fail, so it is not marked as expected to.
