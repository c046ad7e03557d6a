# N374. A tag that was merged before its triage stayed discharged

**Found by** an independent tester (a model), in drawn stories. The patient was triaged red and had an order, and was on no board, with no alert.

**Cause.** Only records whose authors had not seen the merge could stand in for an arrival.

**Fix.** So can a triage or an order in the six hours after the merge of a tag that was first used since the last discharge.

**Test.** `TestATagThatIsMergedBeforeItsTriageIsAReturn`.

**Cost.** Such stored charts are back on a board, and past days' reports can gain an arrival.
