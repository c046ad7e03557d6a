# N2. A server with a hung disk passed for a healthy spare

**Found by** an independent tester (a model).

**It showed** in two ways: a leader whose disk hung, after its spare had taken over, and a spare whose own disk hung. Each was listed as the spare, with no warning, and `/healthz` was 200.

**Cause.** The disk's state belonged to the role. A leader that hands over clears its role and then waits for its last sync, so it had no role and no failure. A spare noted only syncs that returned.

**Fix.** The host watches its store in every role and between them (`serverhost/disk.go`). A question to a server that is stuck between roles fails with the disk's error.

**Tests.** `TestALeaderWhoseDiskHasHungIsNoSpare`, `TestASpareWhoseDiskHasHungIsNoSpare`. The first failed at first for a wrong reason: its phone had not yet heard of the spare.

**Cost.** None measured. A hang is called one after 15 s.
