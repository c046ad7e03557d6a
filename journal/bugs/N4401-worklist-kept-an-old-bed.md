# N4401. With no server, the worklist and Find kept another ward's old bed

**Found by** an independent tester (a model).

**It showed** as a new crossmatch request under the patient's old bed and triage, beneath "this list has what the phones in touch have written". Somebody else was in that bed.

**Cause.** Moves and triages go only to phones that follow the chart. These two lists show other wards' patients, and followed none.

| Option | |
| --- | --- |
| Send moves and triages to every app | Each would cross the air 180 times at a busy site, for screens that few have open. |
| One topic for all moves and triages | A post's topics are its author's to give, so this changes the protocol, and still sends a whole site's for ten rows. |
| **Follow the charts that the list is showing** | Chosen. It leaves out doses and observations, and ends 30 s after the list was last drawn. |

Until the hub has answered, the worklist counts those charts as unread, and Find says that it is still fetching.

**Tests.** `TestWithNoServerAWorklistFollowsItsPatients`, `TestWithNoServerFindFollowsItsMatches`, `TestAnAppFollowsAnotherWardsPatientOnlyWhileAListShowsThem`.

**Cost.** With no server, one more topic for each row, which for Find is at most 30. Nothing changes with a server.

**Not changed.** Queues and beds would need every chart, and says that it may be out of date.
