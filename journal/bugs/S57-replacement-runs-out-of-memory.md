# S57. Many bags of one donation, or many new charts, exhaust every server

**Found by** an independent tester (a model). A review of the same kind found the list of charts in use, the families of patients and the exports.

**How it showed.** 4,000 bags under one donation number took 2.4 GiB with nobody reading. 60,000 writes that each name 32 new charts took the first server to 1,451 MiB, and a replacement of 1 GiB was killed at each start.

**Cause.** Two mistakes, each in several places.

- Every member of a family kept a list of all the others: each bag's row, each row of patients that splits had tied, and each verdict in the list of charts in use. So did each patient who had been given one of the bags.
- Pages and jobs were bounded in bytes, but a distinct name costs some 400 bytes in the layout, the coder and the counts. The summaries, the snapshot's shortlist and an export also kept something for every name that they met.

**Fix.** A long list of chains is stored once, and rows name it (`cases/rowchains.go`). A large family is judged once, and a verdict names a crowd by one key (`census/crowds.go`).
A term ends at about 80,000 different charts, and each further chart of a write counts towards its page. A page of an earlier release is weighed by its charts, and counted page by page. [Counting memory](../counting-memory.md) has the rest, and the numbers.

**Tests.** `TestARowIsNoLargerInALargeFamily`, `TestACrowdIsReadOnceAndKeptOnce`, `TestACrowdIsListedAsItsChartsWouldBeOneByOne`, `TestATermEndsBeforeItNamesTooManyCharts`, `TestAPageOfManyChartsIsWorkedOnAlone`, `TestACrowdedHistoryIsCountedByPageAndHeldOnlyInPart`, `TestAShortlistThatWouldNameTooManyChartsIsLeftOut`, `TestChartsThatNoFoldReadsAreNotNoted` and `TestAPageOfManyChartsIsExportedAFewAtATime`.

**Cost.** One more term for each 80,000 charts. A snapshot has no shortlist if over 131,072 charts were written on beyond it, and a server holds at most 48 MiB of counts. Both only make a rebuild more cautious.
[N4100](N4100-each-recipient-reads-the-whole-donation.md) is what is left.
