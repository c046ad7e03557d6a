# X1. A return drops a tourniquet and packs

**Found by** an independent tester (a model). A transferred patient was registered again, and both left every list.

**Cause.** Tasks were folded from the last stay alone.

**Fix.** Tourniquets, packs and theatre are folded from the whole chart. A discharge home with either of the first two warns. The first attempt listed each task twice when a referral brought the patient back, so a referred copy now takes the place of the earlier stay's task.

**Test.** `TestATourniquetAndPacksOutlastAStay`.

**Cost.** Stored charts regain the tasks that nobody closed.
