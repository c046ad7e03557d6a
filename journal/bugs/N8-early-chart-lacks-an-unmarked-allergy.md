# N8. An early chart lacked an allergy that 0.3.0 had stored as `Allergy`

**Found by** an independent tester (a model).

**Cause.** 0.3.0 marked a kind as essential only by its exact spelling. Early charts and snapshots went by that mark, so they passed over the record as an old note.

**Fix.** Both go by the kind as well. A snapshot has the record, and an early chart that names it waits for its body.

**What is left.** A snapshot that an earlier release made lacks it, and does not say who made it. Until phones have replaced theirs, within 63 pages, an early chart can lack the record before that page's index is back. Refusing every snapshot would mend that, at the price of early charts for all sites; a part's form has no room for a mark. Test, expected to fail: `TestAnEarlierReleasesSnapshotHidesNoUnmarkedAllergy`.

**Test.** `TestAnEarlyChartHasAnAllergyThatWasNotMarkedAsEssential`.

**Cost.** Such a chart waits for a whole page where its essentials would have done.
