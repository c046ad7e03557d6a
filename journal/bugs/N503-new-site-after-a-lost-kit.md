# N503. After every kit is lost, the new site knows no gaps, and lists a late phone's records last

**Found by** a review of the manual, which stated it as a limit (L13). **Fixed.**

**It showed** only if the rescue's export had gaps, which `phone export` lists and refuses without `--partial`. The new site says that nothing is missing from a chart that lacks a record.
If a phone brings that record later, it is listed after its successors. A triage that had been replaced is then in dispute, with an alert.

**Cause.** An import gives each line the next position of the new site. The old site's positions are not kept, so a gap has no place.

**Attempt.** I marked each line of another site with its former position, as `import --as-new` does for a site's own. The history still listed the late record last: that mark moves a record only within its chart.
It also takes the field that links a phone's boots. It was not kept.

**Fix.** Each imported record notes its former position, and the roster the former site's extent. See [the design](../imports-keep-their-order.md).

**Tests.** `TestALatePhonesRecordsKeepTheirOrderInANewSite`, `TestANewSiteKnowsWhatItsImportLacked` and `TestAFormerSitesHistoryIsInItsOwnOrderHoweverItIsBroughtIn`.
