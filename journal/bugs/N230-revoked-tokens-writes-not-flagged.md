# N230. K44's flag missed some writes of a revoked token

**Found by** an independent tester (a model).

**Cause.** A server forgot a token's writes at the first revocation that it saw. If that was its own, it trusted them all, and the earlier one from another server then found nothing.
And a list of patients was written with no note of its token.

**Fix.** The notes stay, and are held to each revocation. A list's writes are noted like any other.

**Tests.** `TestOnlyWhatATokenWroteUnknownToItsRevokerIsFlagged`, `TestAListThatARevokedTokenBringsIsFlagged`.

**Cost.** A revoked token's notes are read once more at each start.
