# N92. Records that a split moved to a patient in care raised no alert

**Found by** an independent tester (a model).

**It showed** as a penicillin allergy above amoxicillin that was due, two doses of morphine in a minute, and a moved blood group in place of the patient's own.

**Cause.** A write names what its author held by position, on any chart. The fold allowed for that across a merge, and not across a split.

**Fix.** Two records that a split brought together count as unseen, unless the later author knew of the split, or had both on one chart.

**Test.** `TestWhatASplitBringsIsWeighedAgainstTheChartThatItJoins`.

**Cost.** Stored charts that took records from a split can gain alerts.
