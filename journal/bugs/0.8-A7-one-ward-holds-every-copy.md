# A7: a site that enrolled ward by ward kept all three copies of a write in one tent

**Found by** a study of raids. **Fixed.** The server and one ward of three took 20 of 21 saved writes with them. Now they take none of 390.

**Cause.** Keepers were neighbours in the order of first contact, which is the order of enrolment until the server restarts. Nothing looked at wards.

| Option | Outcome |
| --- | --- |
| Deal the order of keepers by ward | Not built. It fails when the one keeper from another ward is late, full or away, and when wards are uneven. |
| Call a write safe only in two wards | Not built. At night one ward may be all that is in reach, so it needs an excuse for each reason why a second cannot take a copy, and a missed one leaves a write unsaved for good. |
| **Send no ward more than two copies while another can take one** | Built. Late copies count towards the two, so whichever three confirm first are in two wards. What counts as safe is unchanged. |

A phone with no ward counts towards the two of every ward, as it does for copies with no server.
The rule is in `replication/placement.go`, and serves live writes, indexes, backlogs and repairs. Holders that convert their copies follow it too: with two wards, three of five holders are in one.

**It yields in two cases.** A third copy in the same tent goes before any slow phone, which would hold the channel for every write.
And once a keeper has been late for 0.7 s, any ward will do. If every other ward has lost its access point, trying their phones in turn would take about 0.4 s for each.

**Tests.** `placement_test.go` in `core/replication`.

**Left.** A write that became safe while only one ward was in reach gets no fourth copy when another comes. That phone's sync brings it the tail.
