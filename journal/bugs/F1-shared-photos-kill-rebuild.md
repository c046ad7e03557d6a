# F1. 24 MB of scans on shared charts killed every replacement

**Found by** an independent tester (a model).

**It showed** with 24 scans of 1 MB, each on 20 charts. A replacement passed 1 GiB within seconds, at every start.

**Cause.** A decoded page has each entry once for each of its charts, so that a chart is read from one place. The page's bound counted a body once, and its names not at all.

**Fix.** An entry whose repeats would add over 2 KiB is filed once, and the other charts point to it (`ledger/shared.go`). Names count towards a page's 24 MiB. Files from earlier releases are read as they are, but for one that inflates to over 128 MiB, which is made again.

**Not chosen.** A new file format, which would have had every server decode its whole history again at the upgrade.

**Tests.** `TestABodyOnManyChartsIsFiledOnce`, `TestAPagesNamesCountTowardsItsBytes`.

**Cost.** A chart that points to a row reads the whole group that has it. A page with such entries is filed afresh when its bodies come, where others get a supplement. The script's replacement peaks at 315 MiB.
