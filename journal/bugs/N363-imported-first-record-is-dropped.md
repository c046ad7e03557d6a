# N363. A list gave another ward than the chart, after an import over lost pages

**Found by** an independent tester (a model), in [N183](N183-own-export-undoes-later-care.md)'s fix. **Fixed.**

**It showed** for a patient who was never placed, and so is in the ward of the first record's author. That record was imported with `--as-new`. The chart said A, and the table of patients no ward.

**Cause.** A list, a long chart and a phone each keep only part of a chain, and always its first entry. They took the first as listed, and such a record is listed last.

**Fix.** They also keep each imported record that was earlier than those listed before it.

**Test.** `TestAThinnedChainKeepsAFirstRecordThatWasImportedAsNew`.

**Cost.** About one more record is kept of such a chart.
