# N94. A merge took a patient off every board, if their new wristband had no registration

**Found by** an independent tester (a model).

**Cause.** A wristband's stay began only with a registration or a move. So the discharge of an earlier stay, under the other wristband, was the last word.

**Fix.** In a merged chart, a triage on such a wristband stands in for its arrival, if the patient had left by then.

**What failed first.** Taking any first record for the arrival. A second tester showed that a stray reading or result on a mistyped wristband then readmitted a patient who had gone home,
and that a first record which was corrected left no arrival. `TestMergingAMistypedWristbandReadmitsNobody` guards that. A wristband with orders and no triage is still discharged by the merge.

The second try kept that arrival whatever followed, so a tag that was merged late readmitted a patient whose real registration and discharge came after it.
It now stands only while the last word on the patient's place is a discharge from before the triage. N238 is what that costs.

**Not built.** Raising `place` instead. The last stay's orders would have been due again until someone settled it.

**Test.** `TestAMergeDoesNotDischargeAWristbandThatWasNeverRegistered`.

**Cost.** A stored chart of this kind is back on a board. Folds of where patients are read their triages too.
