# N501. A transfusion that is corrected on one of its two charts still stands on the other

**Found by** a review of the manual, which stated it as a limit (L20). **Fixed**, with one limit.

**It showed** when a correction names the patient and not the unit, or the reverse. The two charts then disagree, with no alert. It takes the API or `phone run`: the app's form names all that its target names.
A second correction, on the other chart, mends it.

**Cause.** A chart is folded from its own chains, and the correction is in only one.

**Attempt.** I had a unit's fold read each recipient's chart, and strike what is struck there. That mended the correction on the patient alone. The one on the unit alone still failed, and is the worse: the patient's chart shows blood that was not given.
Mending it means reading the unit before a patient's records are struck. And either way a chart would depend on a chain that a phone may not hold, so that a phone and the server could disagree. It was not kept.

**Other options.** Refusing such a correction, or widening it at the server, misses those that come before their target or from a phone with no server, and makes a resent API write differ from its first sending.
Letting only the unit's corrections count makes the charts agree, but brings back onto patients' charts transfusions that staff have struck.
Reading each recipient's chart for every unit would make the list of blood read most of the history. That cost was estimated, not measured.

**Fix.** A patient's fold already reads its units, for hazards. It now strikes a transfusion that is struck on all of them, and so do the exports and `/api/v1/records`.
A correction on the patient alone leaves the unit used, which is the safe side. The patient then has an alert that no acknowledgement removes from the chart, until the unit is corrected too.

**The limit.** In that second case the charts still disagree, though no longer in silence.

**Tests.** `TestATransfusionThatIsCorrectedOnItsUnitIsStruckOnItsPatient`, `TestATransfusionThatIsCorrectedOnItsPatientAloneIsRaisedUntilItsUnitAgrees`, `TestASearchLeavesOutATransfusionThatIsCorrectedOnItsUnitAlone`.
