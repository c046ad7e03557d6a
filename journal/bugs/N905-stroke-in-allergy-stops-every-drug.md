# N905: a stroke in an allergy stopped every form

**Found by** an independent tester (a model). The fix of N718 caused it.

**How it showed.** "Codeine (N/V)" and "penicillin - rash 03/2020" drew a warning for unrelated drugs.

**Cause.** Every stroke divided two allergens.

**Fix.** Shorthand and dates are passed over as whole words, and a listed name is not cut. Replacing the text `n/v` would have joined "penicillin/vancomycin".

**Test.** `TestEachAllergyInOneBoxIsCheckedOrSaidNotToBe`.
