# X8: of two allergies in one box, the unknown one was passed over

An independent tester (a model) found it on 0.7.0. Ibuprofen passed "penicillin, anti-inflammatories" with no warning.

**Cause.** `name.recognised` was true if any one word was in a class.

**Fix.** An allergy counts as checked only if every word of it is accounted for. Each allergy gets its own answer, so a match with one no longer hides that another is unchecked. See [the design](../three-answers.md).

**Test.** `TestEachAllergyInOneBoxIsCheckedOrSaidNotToBe`.
