# N293. A spare of another release was counted as protection

**Found by** an independent tester (a model). **Fixed.**

**It showed** as a spare of 0.5.0 under `spares`, though the leader turned it away and it copied nothing. It also silenced the warning that the site has no spare or standby.

**Cause.** A spare was known by its claim, whose protocol only standbys looked at.

**Fix.** Only a server of the same protocol counts. A standby still waits a moment for such a spare, since in mid-upgrade the phones may be of its release.

**Test.** `TestAServerOfAnotherReleaseIsNoSpare`.

**Cost.** None.
