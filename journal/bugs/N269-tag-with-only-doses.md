# N269. A merge takes off the boards a wristband that has only doses

**Found by** a review of N237's fix. **Open.** The merged chart raises `stay`, but a discharged chart's alerts are in no inbox unless a phone follows that chart.

**Cause.** The folds that say who is in care read no doses, which are most of a long chart.

**The attempt.** N94's first fix took any first record for an arrival, and readmitted patients for a slip in the number. Reading doses only for merged charts has not been tried.

**Test.** `TestAMergeLeavesOnTheBoardsATagThatHasOnlyDoses`, which is expected to fail.
