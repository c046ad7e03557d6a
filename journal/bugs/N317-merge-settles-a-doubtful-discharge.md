# N317. A merge can settle a discharge that could end either of two stays

**Found by** drawn charts. **Open.** About 3 in 9,000 drawn merges took a patient with a stay of their own off the boards with no alert, and this is the one that was traced.

**It shows** when a backdated discharge has raised `place`, and a wristband is merged in that was discharged before it. The patient is then discharged, with no alert.

**Cause.** `mayEndEarlierStay` takes the first stay to have ended already, by the other wristband's discharge.

**No fix was tried.**

**Test.** `TestAMergeSettlesNoDischargeThatCouldEndEitherStay`, which is expected to fail.
