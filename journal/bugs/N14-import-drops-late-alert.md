# N14. `import` dropped a `late` alert

**Found by** an independent tester (a model).

**It showed** on a chart whose dose had been given, under a replacement, without the dead server's allergy. The alert was gone in the new site.

**Cause.** The chart tells that case by the records' terms, and an import put them all in one.

**Fix.** An import opens a term wherever the file's changes. It waits a quarter of a second between two, so that their numbers do not run ahead of the clock.

**Test.** `TestAnAllergyThatAnotherServersDoseMissedIsStillLateAfterAnImport`.

**Cost.** That quarter of a second, and a roster record, for each term of the old site.
