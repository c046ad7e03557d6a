# N4661. Boluses under an infusion in ml/h raise no hazard (open)

**Found by** an independent tester (a model), in the check after the last fix.

**It shows** when the API records seven boluses of 10 mg under such an order, against a maximum of 60 mg a day. The chart has no hazard, though it has if they name no order. The next dose's form does stop.

**Cause.** `dayUpTo` passes over a record of an infusion whose flow cannot be worked out, since its amount may only restate the bag's.

**Not fixed.** No fix was tried, so that the release is the program that was checked. With no rate in mg, nothing says whether 10 mg is a bag or a bolus.

**Test.** `TestBolusesUnderAnInfusionInMillilitresAreAddedUp` is expected to fail.
