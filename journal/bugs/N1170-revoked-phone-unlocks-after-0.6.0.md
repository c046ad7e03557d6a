# N1170: after an upgrade from 0.6.0, a revoked phone unlocked the server for good

**Found by** an independent tester (a model). It came of N1064's fix. One phone was never upgraded, and five days on a revoked one still unlocked the server, whose warning said that this ends after a day.

**Cause.** The day was counted from the last phone that came with 0.7.0's keys. Those of 0.6.0 have none, so it never began. Nor did it at a site where no old phone ever came.

**Fix.** An enrolled phone that comes with no keys, and has never met this release, also starts the day again. If none has started it by the first revocation, it starts then.

**Tests.** The two in `server/barred_test.go`. Both failed before.

**Rejected.** Starting the day only at the revocation is less code, but a shift of 0.6.0 that came late would not prolong the wait for the next.

**Cost.** A site that enrols three new phones, revokes a phone, and upgrades no old one for a day now needs a new phone or the kit at a restart. The guide already said so.
