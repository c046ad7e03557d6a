# N4527. After a restart, the access log forgot a mirror that was out of reach

**Found by** an independent tester (a model), who tried the fix of N4362.

**How it showed.** A mirror was cut off, and exported. `access` named it as away until the leader was restarted or replaced, and then said that it lacked nothing.

**Cause.** The log went by the mirrors that had connected since the server started.

**Fix.** It also names the roster's other servers that have not connected: those that have never led, and those that have come back as spares since they last did. A leader that was lost has a cut instead, and a standby that has never led has no records to read.

**Cost.** A mirror that has been taken out of use stays away until it is revoked.

**Tests.** `TestAMirrorThatIsOutOfReachStaysAwayWhateverBecomesOfTheLeader` and `TestALeaderThatHasBecomeTheSpareIsAwayAfterARestart`.
