# N71. `import` took a second site for the one that this was moved from

**Found by** an independent tester (a model).

**It showed** as two sites' patients on one chart, at a site with no records of its own that had imported both. It is what E4 had left.

**Cause.** Every author before the site's first own record counted as the former site's.

**Fix.** Each import puts its new phones on the roster, and only the first one's count.

**Test.** `TestASecondSiteThatWasImportedIsNotTakenForTheFirst`.

**Cost.** A roster record for each import. Two sites that an earlier release imported one after the other still pass for one.
