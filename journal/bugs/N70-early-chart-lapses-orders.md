# N70. An early chart said that a live order was stopped

**Found by** an independent tester (a model).

**It showed** in a rebuild, for a patient who had come back by a move the day before. The fix of D12 had caused it.

**Cause.** Moves are not essential, so the chart took today's change of bed for the return, and ended all older care.

**Fix.** Where an unseen move could change what is current, there is no early chart, and the whole one is fetched first.

**Not chosen.** Making moves essential would not help stored pages.

**Test.** `TestAStayThatAMissingMoveMayHaveBegunIsNotKnownEarly`.

**Cost.** Such a patient's plain read waits for their pages.

**What that left, since fixed.** A phone with only a page's essentials folded such a chart the same way. A page's index still says when a move was written, and what its author had seen,
and the fold now ends a stay's care by those too. Test: `TestAMoveThatIsOnlyNamedEndsNoCareThatItWouldHaveKept`. Only such a move's ward and `at` stay unknown, and the chart says that it is missing.
