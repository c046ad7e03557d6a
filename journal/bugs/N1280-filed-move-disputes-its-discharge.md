# N1280: a move that staff filed under a discharge cancels that discharge

**Found by** the charts' judge, at seed 7103901, in 10,000 fresh stories. It is in 0.8.0 too. **Fixed.**

Two phones each admitted a returning patient, unknown to each other. One, whose clock was three hours slow, then sent them home. Staff answered To sort truthfully: all that care was in the stay that the discharge ended.
Once filed, the other phone's arrival no longer stood between its move and the discharge. The move then passed for a concurrent one, so the discharge ended nothing, and the chart gave the earlier stay's outcome.

A move that staff have filed under a discharge is now no claim against it.

**Test:** `filed-move-disputes-its-discharge.json` among the judge's stories.
