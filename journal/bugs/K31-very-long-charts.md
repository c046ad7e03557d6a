# K31. Very long charts could not be read or exported

**Found in** the project's own records. **Ending:** fixed in two parts of three. The third is open.

| What failed | Now |
| --- | --- |
| One chart with over 128 MiB of orders, doses and corrections ended every CSV and FHIR export of the site, for good. Sixty-odd large bodies were enough. | The export goes on, with every record of that chart. Its rows and resources say that what was worked out for them may be wrong. `TestOneHeavyChartCostsAnExportOnlyItsOwnCertainty`. |
| A chart of over 288 MiB that was heavy with state, or had holes, got 507 even with `?last=10`, which the refusal advised. | Its end is given, as `partial`, with the alert `too_large` if its state was cut. `TestTheEndOfAnyChartCanBeRead`. |
| The whole timeline of such a chart, or of a merged one, in one answer. | **Open:** 507, with two ways that work. `TestAHugeMergedChartCanBeReadWhole` is expected to fail. |

**Why the third is open.** One chain is streamed by reading it a second time, in its own order. Several must be interleaved in history order, with shared entries once and each record's owner after splits. Today only the fold knows those, and it needs them in memory. No streaming version was built.

**Cost.** None for other charts.
