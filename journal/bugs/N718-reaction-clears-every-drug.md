# N718: an allergy that names only a reaction cleared every drug

**Found by** an independent tester (a model). The fix of X8 caused it.

**How it showed.** With the allergy "anaphylaxis to injection", amoxicillin was ordered with no warning. So was lidocaine with "LA - anaphylaxis".

**Cause.** One list had both latex and the words for reactions, so that "penicillin (rash)" would not stop every form. Any word on that list counted as having recognised the allergy.

**Fix.** They are two lists. A remark is passed over, and recognises nothing. Each item of an allergy must be a known substance or nothing but remarks, and one must be a substance.
`/` and `+` divide items too, unless they are in a listed name.

**What was rejected.** "Antibiotics" as a remark would have ended the false alarm for "penicillin antibiotics", and let "aspirin antibiotics" clear gentamicin. It is a member of two classes instead.

**Test.** `TestEachAllergyInOneBoxIsCheckedOrSaidNotToBe`, whose new rows failed first.
