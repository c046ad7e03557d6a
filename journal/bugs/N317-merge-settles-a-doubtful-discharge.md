# N317. A merge could settle a discharge that could end either of two stays

**Found by** drawn charts. A backdated discharge had raised `place`, and a wristband was merged in that was discharged before it. The patient was then discharged, with no alert.

**Cause.** `mayEndEarlierStay` took the first stay to have ended already, by the other wristband's discharge.

**Fix.** After a discharge, it is asked again of the records of that wristband alone, with the discharges whose authors had it on their chart.

**Test.** `TestAMergeSettlesNoDischargeThatCouldEndEitherStay`.

**Cost.** Such stored charts are back on a board, with `place`.
