# N269. A merge took off the boards a wristband that had only doses

**Found by** a review of N237's fix. The merged chart raised `stay`, but a discharged chart's alerts are in no inbox.

**Cause.** The folds that say who is in care read no doses, which are most of a long chart.

**Wrong guess.** N94's first fix took any first record for an arrival, and readmitted patients for a slip in the number.

**Fix.** The patient stays discharged, and is on the boards until `stay` is acknowledged. Those folds read a family once more, with the tag's doses, if it has a tag and a discharge.

**Test.** `TestAMergeLeavesOnTheBoardsATagThatHasOnlyDoses`, for the whole fold and the brief one.

**Cost.** Such families are read twice, and stored ones with the alert open are back on a board.
