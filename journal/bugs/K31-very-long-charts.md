# K31. Very long charts could not be read or exported

**Found in** the project's own records. **Ending:** fixed.

| What failed | Now |
| --- | --- |
| One chart with over 128 MiB of orders, doses and corrections ended every CSV and FHIR export of the site, for good. Sixty-odd large bodies were enough. | The export goes on, with every record of that chart. Its rows and resources say that what was worked out for them may be wrong. `TestOneHeavyChartCostsAnExportOnlyItsOwnCertainty`. |
| A chart of over 288 MiB that was heavy with state, or had holes, got 507 even with `?last=10`, which the refusal advised. | Its end is given, as `partial`, with the alert `too_large` if its state was cut. `TestTheEndOfAnyChartCanBeRead`. |
| The whole timeline of such a chart, or of a merged one, in one answer. | It is sent as it is read. `TestAHugeMergedChartCanBeReadWhole`, `TestAHugeChartThatWasSplitHasOnlyItsOwnRecords` and `TestAChartThatIsTooHeavyToSumUpStillHasItsWholeTimeline` compare it with the same chart read whole. Each got 507 before. |

**The third.** One chain was streamed by reading it a second time. Several are now read side by side, and woven as the fold weaves them. We had thought that this needed
the whole fold in memory. But merges, splits and corrections are among what an abridged fold keeps, so it can say whose each old note is, and whether it is struck.

**Two more.** A chart to which a snapshot lent entries got 507, and for good if its old pages were lost. They are now put back into the second reading:
`TestAHugeChartHasWhatASnapshotLendsIt`. More than twelve chains of 28 MiB had no room for a page each. Each then kept a share of the room, and was read once for
each share: `TestAChartOfManyLongWristbandsCanBeReadWhole`.

**The last two.** That work grew with the square of the number of chains, so about fifty were refused. They are now merged by halves through encrypted temporary files, with at most
twelve open at once: `TestAChartOfAnyNumberOfLongWristbandsCanBeReadWhole`. A long chart was also refused while a rebuild held back some of its entries, since the second reading could not tell which.
The ledger now gives it the test that the first reading used: `TestAHugeChartCanBeReadWholeWhileARebuildHoldsSomeOfItBack`.

**Cost.** Such a chart is read three times, once to count it. With over twelve long chains it also takes room on the disk. None for other charts.
