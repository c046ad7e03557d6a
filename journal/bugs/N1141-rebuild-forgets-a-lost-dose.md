# N1141: the next rebuild forgot a lost dose

**Found by** an independent tester (a model). It was a hole in [U6's fix](U6-skipped-counter-unlisted.md).

**How it showed.** A hole in a destroyed phone's counters had marked a chart, and put its order in doubt. The server was replaced. While only another patient's photos were still coming, the chart was `whole`, with nothing missing, and the dose was plainly due.

**Cause.** A rebuilding server ignored all writes with no stamp, since most are on their way. But it vouches for charts long before it has finished.

**Fix.** It counts them from the moment that it can vouch for any chart, which is when the outboxes have come (`server/unsent.go`). While indexes are absent, it counts only the holes that come after all of those.
An early chart dropped the same doubt from its sentence, and now keeps it. An app asks again for a marked chart once the site lists no such write.

**Not built.** To count every hole between two known pages would mark more. But a write can be stamped long after its neighbours, so an ordinary rebuild would then doubt every chart.

**Tests.** `TestNoRebuildForgetsAHoleInAPhonesCounters` and `TestARebuildCountsOnlyTheHolesThatNoComingPageCanFill`. The early chart's sentence and the app's asking have none.

**Left.** A hole that a page which is still to come could fill marks nothing until that page is here. Nor does a write that is only named, or any hole while absent stretches times phones pass 20,000.
A blank server could do better only if the roster listed lost writes. `TestARebuildCountsAHoleThatIsOlderThanAComingPage` is expected to fail.

**Cost.** A late phone whose holders have brought its newest writes first now marks charts in a rebuild, as it did after one. The work of looking was not measured at a large site.
