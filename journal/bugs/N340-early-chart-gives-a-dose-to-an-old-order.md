# N340. An early chart said that a dose which had just been given was due

**Found by** an independent tester (a model).

**It showed** in a rebuild. One dose of morphine had been ordered and given. Six hours later another was ordered, and given by a record that named no order. The early chart had it as due.

**Cause.** The first order's own dose was not back, so the new dose was counted against that order.

**Fix.** If a dose that names no order is counted against an old order for one dose, every other order that it could belong to is `doses_unknown`.

**A second fault.** That fix passed its test, and did nothing on a real server. The API takes the timeline out of the patient before it narrows an early chart, and the rule read the orders from there.
So half of N1's fix, for a drug that was ordered earlier, had never worked through the API either. The patient now keeps its orders' records itself.

**A third,** from the next tester: with one more order and dose, each dose was counted one order too soon, and only the first was doubted. Now every later dose that names no order is.

**Tests.** `TestEachLaterDoseMayHaveStrayedOnceOneHas`, `TestADoseThatNamesNoOrderIsNotLeftToAnOldOrderWhoseOwnDoseIsMissing`, and `TestAChartInUseIsGivenWithoutItsOldRecordsAndSaysSo` through the API.

**Cost.** More orders show no due time on an early chart.
