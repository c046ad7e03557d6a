# N42. An operation dated before the registration moved the arrival

**Found by** an independent tester (a model).

**It showed** as an arrival that was counted three days early, on the day of an operation at the referring site.

**Cause.** A stay's arrival was its first record in order of care.

**Fix.** The first registration outranks an operation.

**Test.** `TestAnEarlierOperationIsNoArrival`.

**Cost.** Past days' reports can change.
