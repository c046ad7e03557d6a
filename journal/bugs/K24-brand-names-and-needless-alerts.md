# K24. Brand names and a bag's two codes were not matched, and some `place` alerts were needless

**Found by** the project's own records.

**Brand names. Fixed.** After a dose of Panadol, an order for paracetamol had no last dose and was still due, and Rocephin drew no warning of an allergy to cephalosporins.
The table of classes could not serve: it would make fentanyl the last dose of morphine. `drug_names.txt` lists other names for one drug. Only a whole name counts against an order, so Panadol Extra does not; for a warning, any word does.
Tests: `TestADoseUnderABrandNameIsItsDrugsLastDose`, `TestABrandNameDrawsItsDrugsWarnings`.
No table has every brand, and the manual says so. No clinician has reviewed this one. Stored charts can gain a last dose or an alert.

**A discharge that could not say that it saw a move. Fixed.** A command-line phone that kept only a page's essentials did not hold the move, so its discharge was disputed.
Moves are now essential. Test: `TestAProgramWithOnlyAPagesEssentialsCanEndAStay`. Cost: a page's essentials grow by its moves. A move that an earlier release stamped keeps its mark, so such a phone still does not hold it, and the alert is then true.

**One bag under two whole codes. The records cannot tell, and the chart now says so.** A double collection gives two bags with one number, one product and two codes. One bag and a slip give the same two receipts.
The app asked only if it had the first receipt. Where nobody could be asked, the bags now raise `label`, and one that is in stock warns once the other is used.
Tests: those of `twins_test.go`, in `clinic` and in `app`. Cost: a real pair that two people received unknown to each other needs one acknowledgement, as can a pair in stock at an upgrade.
