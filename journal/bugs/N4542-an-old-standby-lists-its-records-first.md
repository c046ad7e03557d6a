# N4542. Halfway through an upgrade, a standby of 0.8.0 listed later records first

**Found by** an independent tester (a model), who followed the guide.

**It showed** when the upgraded server died before the standby had been upgraded. A red triage that the standby saved is listed before an earlier, safe green one, for good. The chart has an alert.

**Cause.** 0.9.0 numbers terms from 2025, and 0.8.0 from its kit's date, so an older server's term is always the lower. It cannot hear of the higher one, since it turns upgraded phones away. The guide said to upgrade the server first, and the changelog said that any order would do.

**Fix.** The steps were wrong, as 0.8.0 itself cannot be changed. Spares are now stopped, and standbys upgraded, before the server. In that order the tester's case passes. No test of the project covers the guide's order.

**Not chosen.** Keeping a site's old numbering. [Imported entries](../entries-keep-their-positions.md) keep their positions only because every site counts from one date.
