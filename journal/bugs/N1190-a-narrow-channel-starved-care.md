# N1190 and R19: on a narrow channel, colleagues' care came minutes late

**Found by** the drills `narrow-channel` and `outage-500`. **Partly fixed.** The drill now gives 64 s at p99, and about 30 s once the outage is under way.

**How it showed.** With 180 busy phones on 5 Mbit/s and no server, a dose reached its whole ward in 109 s at p99. In simulated time, over half of all doses had not reached it when the run ended.

**Cause.** The view needs more than such a channel has, and the hub had no order for its posts.

- A member's turn had 3 kB of news, of whatever kind. The rest counted as late, and late posts never went while the window was narrow.
- The notes of each chart that was opened went ahead of them.
- A member's period began only once the window had room, so the window often stood open with nobody due.

**Fix.** Late posts go with every turn, a late turn has all of its ward's care, and the period runs while a member waits. The hub measures that wait, and holds back first calls and notes, and then other wards' blood and arrivals (`live/priority.go`). [The design and its figures](../a-wards-care-first.md).

**Tests.** `TestOnANarrowChannelCopiesGoFirstAndThenEachWardsCare`, `TestAMembersPeriodRunsWhileItWaitsForTheWindow`, and those of `live/priority_test.go`. Each failed with its part of the fix taken out.
The first also has the expected failure for what is left: a ward's care takes 7.5 s at p99 there, and not 2.

**Cost.** While a ward's care takes all the air, notes and other wards' blood do not come at all, where about half of the blood did. A phone with a unit open is still sent it. Doses stay in doubt throughout, as they did. A `Watch` has one more field, and topics have a fourth class.
