# X21. A new rate has the old start time

**Found by** an independent tester (a model). "Running at 8 units/h, started 16:22" was said of a rate that was set at 21:22.

**Cause.** The fold kept the first time with the last rate.

**Fix.** A change of rate sets both. A new syringe at the same rate changes neither.

**Test.** `TestAnInfusionsNewRateHasTheTimeOfTheChange`.

**Cost.** The API's `running_since` is now the time of the present rate. The first start is among the doses.
