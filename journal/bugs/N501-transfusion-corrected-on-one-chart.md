# N501. A transfusion that is corrected on one of its two charts still stands on the other

**Found by** a review of the manual, which stated it as a limit (L20). **Open.**

**It shows** when a correction names the patient and not the unit, or the reverse. The two charts then disagree, with no alert. It takes the API or `phone run`: the app's form names all that its target names.
A second correction, on the other chart, mends it.

**Cause.** A chart is folded from its own chains, and the correction is in only one.

**Attempt.** I had a unit's fold read each recipient's chart, and strike what is struck there. That mended the correction on the patient alone. The one on the unit alone still failed, and is the worse: the patient's chart shows blood that was not given.
Mending it means reading the unit before a patient's records are struck. And either way a chart would depend on a chain that a phone may not hold, so that a phone and the server could disagree. It was not kept.

**Not tried.** Refusing such a correction. A correction may come before its target, and a phone with no server may not hold the target, so some would still get in.

**Test.** `TestAPatientAndAUnitAgreeOnATransfusionThatIsCorrectedOnOne`, expected to fail.
