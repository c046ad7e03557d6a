# N94. A merge took a patient off every board, if their new wristband had no registration

**Found by** an independent tester (a model).

**Cause.** A wristband's stay began only with a registration or a move. So the discharge of an earlier stay, under the other wristband, was the last word.

**Fix.** In a merged chart with a discharge, such a wristband's first record stands in for its arrival. So does the split that made it.

**Not built.** Raising `place` instead. The last stay's orders would have been due again until someone settled it.

**Test.** `TestAMergeDoesNotDischargeAWristbandThatWasNeverRegistered`.

**Cost.** A stored chart of this kind is back on a board.
