# X9: giving a drug a maximum ended its allergy warning

An independent tester (a model) found it on 0.7.0. Once the site listed cefpodoxime, it passed an allergy to ceftriaxone.

**Cause.** One flag said both that a drug has a row and that its classes are known.

**Fix.** A site's drug in no class cannot be checked against an allergy to another drug, and the form says so. The same holds when it is the allergy. See [the design](../three-answers.md).

**Test.** `TestListingADrugSaysNothingOfItsClass`.
