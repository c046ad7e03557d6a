# N90. With the leader dead and a spare's disk full, the alarm did not ask for the standby

**Found by** an independent tester (a model), by reading.

**Cause.** The alarm asks every server that the phone knows for its health. It took any 503 for the leader's full disk, and then left out "Switch on the standby".

**Fix.** It says that a server's disk is full, and asks for the standby all the same. A standby takes over from a leader that cannot write, as from a dead one.

**Test.** "knows a full disk at a new address", in `web/test/alarm.test.js`.

**Cost.** None.
