# K31. Very long charts could not be read or exported

**Found in** the project's own records. **Ending:** fixed, but for two cases that get a clear refusal.

| What failed | Now |
| --- | --- |
| One chart with over 128 MiB of orders, doses and corrections ended every CSV and FHIR export of the site, for good. Sixty-odd large bodies were enough. | The export goes on, with every record of that chart. Its rows and resources say that what was worked out for them may be wrong. `TestOneHeavyChartCostsAnExportOnlyItsOwnCertainty`. |
| A chart of over 288 MiB that was heavy with state, or had holes, got 507 even with `?last=10`, which the refusal advised. | Its end is given, as `partial`, with the alert `too_large` if its state was cut. `TestTheEndOfAnyChartCanBeRead`. |
| The whole timeline of such a chart, or of a merged one, in one answer. | It is sent as it is read. `TestAHugeMergedChartCanBeReadWhole`, `TestAHugeChartThatWasSplitHasOnlyItsOwnRecords` and `TestAChartThatIsTooHeavyToSumUpStillHasItsWholeTimeline` compare it with the same chart read whole. Each got 507 before. |

**The third.** One chain was streamed by reading it a second time. Several are now read side by side, and woven as the fold weaves them. We had thought that this needed
the whole fold in memory. But merges, splits and corrections are among what an abridged fold keeps, so it can say whose each old note is, and whether it is struck.

**Two more.** A chart to which a snapshot lent entries got 507, and for good if its old pages were lost. They are now put back into the second reading:
`TestAHugeChartHasWhatASnapshotLendsIt`. More than twelve chains of 28 MiB had no room for a page each. Each now keeps a share of the room, and is read once for
each share: `TestAChartOfManyLongWristbandsCanBeReadWhole`.

**What still gets 507.** A chart of so many such chains that one would be read over eight times, as at about fifty of 28 MiB. Without that bound the work
grows with the square of their number, while the request holds all the memory of exports. `TestAChartOfAnyNumberOfLongWristbandsCanBeReadWhole` is expected to fail.
And a chart of over 288 MiB while a rebuild holds back some of its entries, which passes: only entries that are kept can be told to be in doubt.
We tried sending it all the same. Its timeline then had the entry that was held back, in a place that may be wrong, while its standing said that it was held back.
A fix needs the ledger to tell the second reading what is in doubt, and the count of records to follow. That was not built.
`TestAHugeChartCanBeReadWholeWhileARebuildHoldsSomeOfItBack` is expected to fail. It demands that `?last` answers meanwhile, and that the whole chart comes once the rebuild ends.

**Cost.** Such a chart is read three times, once to count it, and up to seventeen if it has over twelve long chains. None for other charts.
