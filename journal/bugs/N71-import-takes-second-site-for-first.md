# N71. `import` took a second site for the one that this was moved from

**Found by** an independent tester (a model).

**It showed** as two sites' patients on one chart, at a site with no records of its own that had imported both. It is what E4 had left.

**Cause.** Every author before the site's first own record counted as the former site's.

**Fix.** Each import puts its new phones on the roster, and only the first one's count.

**Test.** `TestASecondSiteThatWasImportedIsNotTakenForTheFirst`.

**Cost.** A roster record for each import.

**What that left, since fixed.** An earlier release put nothing on the roster, so two sites that it had imported still passed for one. Their records tell them apart:
no record of the second has an author of the first, or had seen one of its records. The history is cut wherever that holds, and only the first stretch's phones count.
Test: `TestTwoSitesThatAnEarlierReleaseImportedAreNotTakenForOne`. Cost: a former phone that never saw another's records, nor they its own, is taken for a stranger, and its late export needs `--same-patients`.
