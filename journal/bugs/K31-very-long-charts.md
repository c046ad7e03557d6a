# K31. Very long charts could not be read or exported

**Found in** the project's own records. **Ending:** fixed.

| What failed | Now |
| --- | --- |
| One chart with over 128 MiB of orders, doses and corrections ended every CSV and FHIR export of the site, for good. Sixty-odd large bodies were enough. | The export goes on, with every record of that chart. Its rows and resources say that what was worked out for them may be wrong. `TestOneHeavyChartCostsAnExportOnlyItsOwnCertainty`. |
| A chart of over 288 MiB that was heavy with state, or had holes, got 507 even with `?last=10`, which the refusal advised. | Its end is given, as `partial`, with the alert `too_large` if its state was cut. `TestTheEndOfAnyChartCanBeRead`. |
| The whole timeline of such a chart, or of a merged one, in one answer. | It is sent as it is read. `TestAHugeMergedChartCanBeReadWhole`, `TestAHugeChartThatWasSplitHasOnlyItsOwnRecords` and `TestAChartThatIsTooHeavyToSumUpStillHasItsWholeTimeline` compare it with the same chart read whole. Each got 507 before. |

**The third.** One chain was streamed by reading it a second time. Several are now read side by side, and woven as the fold weaves them. We had thought that this needed
the whole fold in memory. But merges, splits and corrections are among what an abridged fold keeps, so it can say whose each old note is, and whether it is struck.

**What still gets 507.** Such a chart while a rebuild lends it entries or holds some back, which passes. And one of more than twelve chains of 28 MiB each, whose pages do not fit in memory together.

**Cost.** Such a chart is read three times, once to count it. None for other charts.
