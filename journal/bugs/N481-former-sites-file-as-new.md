# N481. With `--as-new`, a former site's records of a lost page go last in charts

**Found by** an independent tester (a model), as part of [N480](N480-former-sites-file-over-a-lost-page.md). **Fixed.**

**It showed** when a moved site has lost a page for good, and the operator overrides the refusal of the file that it was moved by.
An old triage or name is current again, with an alert. An export of the new site itself restores the charts rightly.

**Cause.** Later records name the lost ones by the positions that the first import gave them. Only the lost index had those.

**Considered, and not built.** Counting back from the next line that is here. That is wrong if staff wrote during the first import, or the
file has since gained a phone. A wrong position would have one record replace another unseen, and could end an order's `lost` alert.

**Fix.** Imported records go on naming each other by the former site's positions, and are fitted in by those. See [the design](../imports-keep-their-order.md), and its limits.

**Test.** `TestRecordsOfAFormerSiteThatAreImportedAsNewAreStillReplaced`.
