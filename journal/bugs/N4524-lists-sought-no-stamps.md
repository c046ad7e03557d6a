# N4524. Another ward's lists kept a dispute that a missing stamp had made

**Found by** an independent tester (a model), who was trying the fix of N4403.

**It showed** on the laboratory's worklist and Find, until a server was back: discharged patients in their beds, and red for green. The ward's own board was right.

**Cause.** As in N4403, a record from the server's last seconds was known only as a post, and the next named it only by position. The app sought such stamps for its board and its open chart alone.

**Fix.** It also seeks them for the charts that a list is showing.

**Test.** `TestAnotherWardsListsSeekTheStampsUnderADispute` failed before. The tester's script now agrees with the server.
