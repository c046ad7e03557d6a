# N909: "antibiotics (?penicillin)" cleared gentamicin

**Found by** an independent tester (a model).

**How it showed.** That allergy drew no warning for gentamicin.

**Cause.** "Penicillin antibiotics" was a member of a class (N718), and members match in any order of words.

**Fix.** The member is gone. "Antibiotics" is passed over only straight after the name of a class.

**Test.** `TestEachAllergyInOneBoxIsCheckedOrSaidNotToBe`.
