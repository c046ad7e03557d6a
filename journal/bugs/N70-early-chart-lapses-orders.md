# N70. An early chart said that a live order was stopped

**Found by** an independent tester (a model).

**It showed** in a rebuild, for a patient who had come back by a move the day before. The fix of D12 had caused it.

**Cause.** Moves are not essential, so the chart took today's change of bed for the return, and ended all older care.

**Fix.** Where an unseen move could change what is current, there is no early chart, and the whole one is fetched first.

**Not chosen.** Making moves essential would not help stored pages.

**Test.** `TestAStayThatAMissingMoveMayHaveBegunIsNotKnownEarly`.

**Cost.** Such a patient's plain read waits for their pages. A phone that keeps only a page's essentials can still fold such a chart wrongly, under its notice that records are missing.
