# X3. An old discharge ends the present stay

**Found by** an independent tester (a model). A discharge from paper, dated 4 hours before the only arrival, took a red patient off the board.

**Cause.** A chart's first discharge was always taken for the end of a stay that was typed up afterwards.

**Fix.** That now needs one sitting, an undated arrival, and no care dated after the discharge. One sitting alone is not enough, since the reported case is all in one. The form warns too. Dropping `opensChart` was tried, and ended a return whose first stay had only a triage.

**Test.** `TestAnOldDischargeDoesNotEndThePresentStay`.

**Cost.** A stay that was typed up with undated care goes under To sort, in stored charts too. Its records are the same as those of the bug.
