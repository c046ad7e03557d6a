# R28. After an upgrade, a large site's board is partial for minutes

**Found by** a review of the project's own records. At 67 million events, the board was partial for 5 minutes and the report was absent for 15. **It is fixed.**

**Cause.** Another build or time zone discards every summary, and each chart is folded again, starting from those written on last. So a quiet patient in care, or a bag that had long been in stock, could be among the last to be listed.

**A first fix** only folded the old rows first. The lists still said that they were partial until every chart had been read.

**Fix.** The list of charts in use goes on from the last release's, and the board, the stock and today's report wait only for its charts and today's. They name the others as an exception. See [the early list](../the-early-list.md).

**Test.** `TestTheBoardWaitsForNoOldChartAfterAnUpgradeOrAChangeOfZone`. `TestAPatientWhomOnlyTheNewReleaseFindsInCareComesOntoTheList` covers the last objection below, which is why the exception is there.

| Way to end that wait | Why not |
| --- | --- |
| Trust the last release's summaries | Compared on that folder. The patient had an `SpO2` of 80: 0.7.0's row has no flag, and this release's has one. The board would be wrong, and say that it was whole. |
| Key summaries by a version of the fold | This release changes the fold, so it would gain nothing. A version that somebody forgot to raise would give the same wrong board. |
| Call the board complete once the old rows are folded again | A new fold can find a patient in care whom the old one did not. Only reading the chart shows that. |
