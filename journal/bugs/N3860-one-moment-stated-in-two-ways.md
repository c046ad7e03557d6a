# N3860: a mirror's "as of" was a millisecond later than its site's

**Found by** CI, by chance, in `TestAMirrorGivesItsLeadersStandingEvenAfterTheSiteHasGone`.

**Cause.** The server dates a phone's last word by the wall clock and by the monotonic one, and takes the earlier. Both are rounded to milliseconds, so one moment was stated as either of two, according to when it was asked for. The test had been changed to take the latest that it had seen. That only made the failure rare: this time each of its readings was the earlier, and the mirror's was the later.

**Fix.** The monotonic clock counts only if it is more than a millisecond earlier. The test's demands are unchanged.

**Test.** `TestOneMomentIsAlwaysStatedAlikeUnlessTheClockIsSetBack`.
