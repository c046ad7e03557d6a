# N326. A chart with a dose just before an import waited for the whole rebuild

**Found by** an independent tester (a model). No answer was wrong.

**It showed** over slow links, after an import of 150,000 old records: the chart gave 503 for all 56 s of the rebuild, for want of one dose.

**Cause.** A page's age is that of its last stamp, here an imported one. So the page did not come with the recent ones, and asking for a chart in use hurried only its essentials.

**Fix.** Asking for such a chart hurries each page that looks old and has one of its recent records.

**Test.** `TestAChartWithADoseJustBeforeAnImportDoesNotWaitForTheImport`.

**What is left.** The tester's case now takes 38 s of 56, and its script wants 34 at most. Each of its pages takes 17 s to cross, and the dose's follows those that were already on their way.

**A first try** hurried the whole chart once the recent pages were in. It was no faster, and fetched more.
