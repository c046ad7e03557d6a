# N3754. A stopped import that gave new positions left apps with the all-clear

**Found by** the fix to [N3150](N3150-stopped-import-gives-the-all-clear.md), which left this case. **Fixed.**

**It showed** when an import had to give its records new positions, and stopped. Apps said "Nothing is missing" of its charts, and doubted no order.

**Cause.** Only an import that kept its positions counted as begun, since 0.8.0 wrote no end for one that lacked nothing. And doubt of a dose goes by position: a dose that the import had brought lay after any position that its start could name.

**Fix.** The record at an import's start now says that an end must follow. Until that comes, the gap is at the import's start, and nothing that it has brought counts as later. That also covers a rescue's unsent doses, which always get new positions. A dose that is given here ends its order's doubt.

**The same mistake elsewhere.** Without the server's word on a chart, an app took it to lack imported records only if its numbers had a hole. A record at the end of a chart leaves none. The app now goes by the server's own rule: any chart with an imported record.

**Later.** A tester (a model) found that the end of any other file of that site ended the stopped import too, so an older export made a given dose due again. An end now says which stopped imports were still to bring something that its file lacked, and those stay open. `TestAnImportThatStopsBeforeARescuesUnsentWritesSaysThatItLacksThem` failed before that.

**Test.** `TestAStoppedImportThatGivesNewPositionsGivesNoAllClear`, which now also has an imported dose, the server's answer, and an app with no answer. It failed before, and fails without the rule for imported doses.

**Cost.** Four bytes of roster for each import. While one runs, every order at the site is in doubt until its next dose.
