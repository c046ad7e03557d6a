# N237. A merge discharges a wristband that has orders, and no registration or triage

**Found by** a review of N94's fix. **Open.**

**Cause.** Only a triage stands in for a missing registration. The folds that say who is in care do not read orders.

**The attempt.** N94's first fix took any first record, and readmitted patients for a stray reading. An alert, from the full fold alone, has not been tried.

**Test.** `TestAMergeDoesNotDischargeAWristbandThatHasOnlyOrders`, which is expected to fail.
