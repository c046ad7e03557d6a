# H7. A backlog of photos took a replacement past 1 GiB

**Found by** an independent tester (a model). **Fixed.**

**It showed** with 60 phones that held 200,000 records and 2,000 photos of 300 kB, on four cores. A first replacement stamped half and was destroyed, and a second took the rest.

**Cause.** Work on pages was bounded by count alone. An ordinary page is under 2 MB and a page of photos is 24, so four decodes, four compactions and six remembered reads came to hundreds of megabytes.
Each read held its file twice. And a finished job's working memory kept stale pointers into pages that earlier jobs had read.

| Change, each on top of the last | First replacement, MiB | Second, MiB |
| --- | --- | --- |
| None | 920 | 1,063 |
| Jobs and remembered reads are bounded by bytes, and files are read in pieces | 438 | 904 |
| The stale pointers are cleared | 395 | 712 |

Each is one run, with a heap profiler on.

**A wrong guess.** I took the second replacement's memory for photos that were waiting to fill holes. The profile showed almost none of those.

**Not chosen.** A standing limit on the collector's slack would have hidden the cause, and cost every large site processor time.

**Test.** `TestHeavyPagesAreWorkedOnTwoAtATimeAndThenLeaveMemory`.
