# N3700. An older export closed the gap of a cut one

**Found by** an independent tester (a model), who imported the evening's cut export with `--partial`, and then the morning's whole one. A whole export of a site that the cut one's had imported did the same.

**It showed** as a site that was `whole` with no exception, and a chart without its allergy that said "Nothing is missing".

**Cause.** The fix to S2 closed the gap with any whole export that had the term in which the cut fell. Nothing in a cut file said how far it would have gone.

**Fix.** An export's first line says that: `export_through` has its last position in each term, and a rescue's `export_unplaced` has its writes that are unsent or for review.
A site that takes a cut file counts those as missing, and each closes only when its own record comes. The made-up position closes only with a whole export that covers all that the earlier file was known to reach.

Comparing the two files' last lines would not do: the morning's may go past the cut, and still stop short of the end.

**Tests.** `TestOnlyAnExportThatGoesAsFarClosesTheGapOfACutOne`, `TestACutRescueNamesAllThatItLacks`.

**Cost.** An export's first line changes as the history grows. It names at most 50 terms and 200 ranges of writes; those beyond are covered only by the made-up position.
