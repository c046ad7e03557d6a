# N4103. Checking an archive takes memory for each of its charts

**Found by** a review of what else grows with the number of charts, as in [S57](S57-replacement-runs-out-of-memory.md).

**How it shows.** `archive.Verify` holds about 370 bytes for each chart. A long mission's 100,000 take 37 MB. Two million would take a server that checks an uploaded archive past 1 GiB.

**Cause.** A chart's entries are spread over the whole file, and its fingerprint is a chain. So each chart's state is kept until the list at the end.

**Fix.** None. Writing an archive had the same fault, and now sums up 400,000 charts in each reading of the history. A check has one reading of a stream, so it would need scratch files to sort in.

**Tests.** `TestCheckingAnArchiveTakesNoMemoryForEachChart` is expected to fail. `TestAnArchiveIsTheSameHoweverFewChartsAreSummedAtOnce` shows the writer.
