# R14. In a long rebuild, a chart in use took 260 s

**Found by** a drill of 67 million events. **One cause is fixed.** That drill takes 80 GB and was not repeated, so it is not known to be the one that was seen.

**Reproduced small.** The drill's notes guessed at a chart outside the snapshot, with some positions that no volume covers. With one volume of five taken from every phone, such a chart waited for 66 pages of 80.

**Cause.** A page that no volume covers could be any chart's, so the chart waits for it. But opening a chart hurried only the pages that volumes list for it.

**Fix.** It also hurries the indexes and essentials of the uncovered pages, once the directory is in, unless most pages are uncovered. The same chart then waited for 23.

**Test.** `TestAnOpenedChartDoesNotWaitForTheWholeHistoryBecauseOneVolumeIsAway`.

**Left.** A chart outside the snapshot still waits for its own pages. If a server dies before any phone has a directory, no chart comes early.
