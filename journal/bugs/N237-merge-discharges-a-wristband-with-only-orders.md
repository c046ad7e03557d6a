# N237. A merge discharged a wristband that had orders, and no registration or triage

**Found by** a review of N94's fix.

**Cause.** Only a triage stood in for a missing registration. The folds that say who is in care did not read orders.

**Fix.** An order stands in too. It may be for drugs to take home, so the stay raises `stay` until it has a triage, a registration, a move or a discharge.
A dose, a transfusion or an operation on such a wristband admits nobody, and raises `stay`. [N300](N300-N304-stays-that-began-on-a-tag.md) has the rule.

**What failed before.** N94's first fix took any first record, and readmitted patients for a stray reading, with no word.

**Tests.** `TestAMergeDoesNotDischargeAWristbandThatHasOnlyOrders`, `TestAMergeTakesNoTagOffTheBoardsWithoutAWord`.

**Cost.** Folds of where patients are read their orders too. A slip of this kind that is ended by a discharge counts as a stay.
