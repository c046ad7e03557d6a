# N4303. At a divided site, a hub whose radio turns slow does not step down (open)

**Found by** the simulator, while [N4302](N4302-slow-phones-were-listed-as-hubs.md) was being fixed.

**It shows** with 270 phones on 20 Mbit/s. One cell's hub falls to 2 Mbit/s in an outage. Writes are still copied, and no colleague's record is shown in the next 30 s.

**Cause.** There are two. A hub that is linked to a better one takes itself for unused, which is false of a cell's hub. And a hub counts a starved live view as a sign of its own slowness only if it has once had air to spare, which such a site never has.

| Attempt | Result |
| --- | --- |
| A hub that is passing on many writes counts as used | No change. Its holders answered in 0.3 to 1.1 s, and never slowly for long enough. |
| That, and a starved view counts whether or not there was ever air to spare | It steps down. So does a sound hub on a narrow channel, and `TestOnlyABusyHubWhoseAnswersStaySlowStepsDown` fails. Each such move stops copying for up to 5 s. |

Neither was kept: the second would trade late sightings at a very large site for late copies on every narrow channel. A hub would need to compare its own answers with another cell's, which no message carries.

**Test.** `TestACellsHubThatTurnsSlowStepsDown` is expected to fail.
