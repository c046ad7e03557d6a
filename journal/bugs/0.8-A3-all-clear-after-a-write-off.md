# A3: once its keepers were written off, a lost allergy's chart said "Nothing is missing"

**Found by** a model that used the product as a medical team would. **Fixed.** The loss was beyond the promise of two phones. The all-clear was the fault.

**Cause.** A write-off took a phone off the list of the unheard, and that list was all that a chart went by.

**Fix.** See [blind spells](../blind-spells.md). Papers and the handover sheet now give only cautions, since they are read later and have only part of the chart.

**Tests.** `TestALostAllergyLeavesACautionUntilTheChartIsChecked`, `TestWhoseLossLeavesABlindSpell`, `TestABlindSpellLastsWhileThreePhonesAreGivenUpUnheard` and `web/test/unchecked.test.js`.
