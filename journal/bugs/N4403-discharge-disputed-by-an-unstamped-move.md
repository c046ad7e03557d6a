# N4403. With no server, a discharged patient's dose showed as due

**Found by** an independent tester (a model), once, in drawn stories. The chart was merged, which was no part of the cause.

**It showed** as a patient who was still in care on one app, with a due dose, though that app had the discharge.

**Cause.** A move was saved in the server's last seconds. The app had it only as a post, with no position. The discharge came from a command-line phone, which says what it had seen only by positions. So the two seemed to be written unknown to each other, and a disputed discharge ends nothing.
An app names the record that it replaces by id, so three drafts of the test, whose discharge came from an app, passed.

**Fix.** Where an alert names several posts, the app asks its hub for the unread positions that some of those had seen and others had not. [N4620](N4620-a-search-for-stamps-fills-the-air.md) narrowed it to that. To fetch each post's stamp at once would take the air from first copies at the start of every outage.

**Test.** `TestAMoveFromAServersLastSecondsDisputesNoDischargeThatFollowedIt`.

**Cost.** At most 2,048 records for such a chart. The alert shows until they come, which takes up to 4 s more than the fetch, and stays if no phone in touch has the stamp.
