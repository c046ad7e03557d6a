# N8. An early chart lacked an allergy that 0.3.0 had stored as `Allergy`

**Found by** an independent tester (a model).

**Cause.** 0.3.0 marked a kind as essential only by its exact spelling. Early charts and snapshots went by that mark, so they passed over the record as an old note.

**Fix.** Both go by the kind as well. A snapshot has the record, and an early chart that names it waits for its body.

**What that left, since fixed.** A snapshot that an earlier release made lacks it, and did not say who made it. We had thought that a part's form has no room for a mark, but old readers pass over what follows the last step. New snapshots put an edition there. An older one makes no chart early, though it still lends its records where its pages are lost. Test: `TestAnEarlierReleasesSnapshotHidesNoUnmarkedAllergy`. Cost: for up to 63 pages after an upgrade, a rebuild gives each chart in use from its pages, which is slower.

**Test.** `TestAnEarlyChartHasAnAllergyThatWasNotMarkedAsEssential`.

**Cost.** Such a chart waits for a whole page where its essentials would have done.
