# N720: a mixture counted in full as each of its drugs

**Found by** an independent tester (a model). The fix of X10 caused it.

**How it showed.** 200 mg of "lidocaine with adrenaline" was over adrenaline's maximum. "Ceftriaxone in normal saline" put off an as-needed "morphine in normal saline".

**Cause.** Every listed drug in a name was given the whole amount.

**Fix.** `contents.measured` says which drugs an amount can be of: not a diluent, nor the adrenaline in a local anaesthetic. Allergies still go by every drug in the name.
In any other mixture the share of each drug is unknown, so a day's total that has it is reported as not checked.

**Test.** `TestAMixtureCountsOnlyAsTheDrugThatItsAmountIsOf`.
