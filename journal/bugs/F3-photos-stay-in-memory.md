# F3. A page that had only large bodies never left memory

**Found by** an independent tester (a model).

**It showed** as a server that was killed after about 600 scans of 1 MB.

**Cause.** Stamped entries were freed when their page was made and absorbed. A page whose bodies are all held apart needs no making, so nothing freed it.

**Fix.** Memory no longer depends on that: see F2.

**Test.** `TestStampedPagesLeaveMemoryByTheirBytes`.

**Cost.** None measured. The script's server takes 700 scans in 288 MiB.
