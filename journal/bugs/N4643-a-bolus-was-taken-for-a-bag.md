# N4643. A bolus under an infusion was taken for its bag

**Found by** an independent tester (a model), in the fix of [N4209](N4209-infusion-is-not-added-up.md).

**How it showed.** The API recorded 2 mg, with no rate, under morphine at 2.4 mg/h. The infusion counted for nothing from 50 minutes later, and 85 mg of 60 raised nothing.

**Cause.** Only FHIR's records could be boluses. Any other amount was a bag's.

**Fix.** An amount with no rate, under a running infusion, is a bolus if it is at most half of the bag and would run in 12 hours or less. It is added, and the infusion runs on. A larger one is still a bag, and a form asks if the day would pass the maximum were it a bolus.

**Tests.** `TestABolusUnderAnInfusionIsNotTakenForItsBag` and `TestAnAmountUnderAnInfusionIsABolusOnlyIfTooSmallForABag`.

**Cost.** A small bag that is recorded with no rate, while a much larger one or one of no stated size is running, counts as a bolus.
