# N3250: leavers took away the only copies of an act

**Found by** an independent tester (a model), as a lead on 0.8.0, and then shown by a test. Three phones retired while only they held a token's revocation. It had been called safe, and would have died with the server once they had gone.

**Cause.** A retiring phone waits while any act is pending, but it counted among that act's three holders.

**Fix.** An act must also be on three phones that stay, or on all of those if there are fewer.

**Test.** `TestLeaversStayWhileOnlyTheyHoldAnAct`. It failed before.

**Cost.** A retirement, and any act made during one, is pending until three other phones hold it.
