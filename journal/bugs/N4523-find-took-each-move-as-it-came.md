# N4523. With no server, Find gave another ward's patient the wrong ward

**Found by** an independent tester (a model), who was trying the fix of N4401.

**It showed** for a whole outage, with no caution, after a move that was corrected, planned, written from paper, or written on a merged wristband. The worklist on the same app was right.

**Cause.** Find shows a card's ward, which takes each post as it arrives. Only the board's fold or a server's list put it right, and another ward's patient has neither in an outage. Find also followed only the wristband that it showed.

**Fix.** With no server, Find folds those of its matches that have posts, and relabels their cards as the board does. It follows every wristband of a match.

**Test.** `TestWithNoServerFindGivesTheWardThatTheChartDoes` failed before. The tester's sixteen patients now all agree with the server.

**Cost.** Up to 30 summaries are folded for each search in an outage.
