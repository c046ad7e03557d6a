# N1141: the next rebuild forgot a lost dose

**Found by** an independent tester (a model). It was a hole in [U6's fix](U6-skipped-counter-unlisted.md).

**How it showed.** A hole in a destroyed phone's counters had marked a chart, and put its order in doubt. The server was replaced. While only another patient's photos were still coming, the chart was `whole`, with nothing missing, and the dose was plainly due.

**Cause.** A rebuilding server ignored all writes with no stamp, since most are on their way. But it vouches for charts long before it has finished.

**Fix.** It counts them from the moment that it can vouch for any chart, which is when the outboxes have come (`server/unsent.go`). While indexes are absent, it counts only the holes that come after all of those.
An early chart dropped the same doubt from its sentence, and now keeps it. An app asks again for a marked chart once the site lists no such write.

**Not built.** To count every hole between two known pages would mark more. But a write can be stamped long after its neighbours, so an ordinary rebuild would then doubt every chart.

**Tests.** `TestNoRebuildForgetsAHoleInAPhonesCounters` and `TestARebuildCountsOnlyTheHolesThatNoComingPageCanFill`. The early chart's sentence and the app's asking have none.

**Cost.** A late phone whose holders have brought its newest writes first now marks charts in a rebuild, as it did after one. The work of looking was not measured at a large site.

## The rest of it

A hole that a page still to come could fill marked nothing until that page was here. Nor did a write that was only named. The dead server had known that they were in no page, and had stored nothing.

The roster now lists them (`history/holekeeper.go`), and a rebuild counts each that it has no stamp for. A hole must outlast one look, 10 s later, since most are filled within seconds and each record goes to every phone. A write-off records them at once.
One that is filled is taken off at the next look. If the server dies in between, its successor doubts the charts until that write's page is back.

**Tests.** `TestARebuildMarksAChartForAHoleThatIsOlderThanThePagesToCome`, for a skipped write and a named one, and `TestAHoleLeavesTheRosterOnceItIsFilled`. Both failed without the records.
