# N503. After every kit is lost, the new site knows no gaps, and lists a late phone's records last

**Found by** a review of the manual, which stated it as a limit (L13). **Open.**

**It shows** only if the rescue's export had gaps, which `phone export` lists and refuses without `--partial`. The new site says that nothing is missing from a chart that lacks a record.
If a phone brings that record later, it is listed after its successors. A triage that had been replaced is then in dispute, with an alert.

**Cause.** An import gives each line the next position of the new site. The old site's positions are not kept, so a gap has no place.

**Attempt.** I marked each line of another site with its former position, as `import --as-new` does for a site's own. The history still listed the late record last: that mark moves a record only within its chart.
It also takes the field that links a phone's boots. It was not kept.

A fix would have the first import leave a position open for each that the export lacks, and a later one fill it. That needs a new stored record and gaps in the export's format, and was not tried.

**Tests.** `TestALatePhonesRecordsKeepTheirOrderInANewSite` and `TestANewSiteKnowsWhatItsImportLacked`, expected to fail.
