# B4 and B5: red for harmless drugs, and for what was decided

**Found by** a model using the app. **Fixed.**

Whatever could not be checked was as red as a clash, foods and most fluids were unknown, and going on stored nothing. A second set of rules wrote the form's cautions, and called penicillin unlisted beside a clash with it. That set is deleted. See [the design](../one-check-for-every-form.md).

**Test:** `TestAnAllergyStopsOnlyWhatItMatches`, `TestAReasonCoversItsOrdersDosesUntilTheAllergyOrTheOrderChanges`, and `web/test/shift.test.js`.
