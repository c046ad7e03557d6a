# N908: a row for a form hid the maximum for a route

**Found by** an independent tester (a model).

**How it showed.** With a row `ketamine inj | 500 mg`, 400 mg IV escaped `ketamine | 100 mg IV`.

**Cause.** Only titles were ranked.

**Fix.** A maximum that names a route gives way to no other while its row may describe the dose.

**Test.** `TestAMaximumHoldsHoweverItsDrugIsWritten`.
