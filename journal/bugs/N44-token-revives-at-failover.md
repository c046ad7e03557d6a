# N44. A token in a spare's folder outlived the revocation of its name

**Found by** an independent tester (a model).

**It showed** as an export with a token that had been made on a stopped server, after `--revoke` of its name on the leader and a failover.

**Cause.** The leader revoked the hashes that it knew. B6 had mended this for slips and sign-ins, and not for tokens.

**Fix.** At a site that has had several servers, `--revoke` records a sign-out of the name. An older file of that name is neither honoured nor recorded.

**Test.** `TestRevokingANameEndsATokenThatWaitsInASparesFolder`.

**Cost.** One more roster record for each revocation at such a site.
