# N316. Merging a discharged wristband discharged a patient whose last move was from paper

**Found by** drawn charts, each held to the rule that a merge takes nobody off the boards with no alert.

**Cause.** A later time of care outdated a backdated move, though the discharge was of a wristband that had not been merged yet.

**Fix.** Such a discharge outdates no move or arrival, and the merge raises `place`, as it does after any other move.

**What failed first.** Applying that where stays are cut too. Drawn charts showed stays joined, and old orders due again.

**Test.** `TestMergingADischargedWristbandIsRaisedThoughTheLastMoveWasFromPaper`.

**Cost.** A stored chart of this kind is back on a board.
