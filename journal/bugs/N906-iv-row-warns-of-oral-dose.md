# N906: a maximum for IV warned of an oral dose

**Found by** an independent tester (a model). The fix of N719 caused it.

**How it showed.** With `morphine IV | 0.2 mg/kg` and `morphine oral | 30 mg`, 20 mg by mouth was over the maximum.

**Cause.** A maximum by weight gave way only to another by weight.

**Fix.** Another route's row gives way to any row that may describe the dose.

**Test.** `TestAMaximumHoldsHoweverItsDrugIsWritten`.
