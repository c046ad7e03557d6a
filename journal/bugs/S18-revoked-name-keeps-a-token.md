# S18: a revoked token still exported everything

**Found by** an independent tester (a model), on 0.8.0. `token --revoke lab` left a token of that name working if the server had not heard of it, or if the server was stopped or locked and an earlier one had made it.

**Cause.** The command revoked the hashes that it knew. Its sign-out of the whole name ended only tokens that were on no roster.

**Fix.** The command always stores a sign-out of the name. On the roster, that ends each token of the name which is not shown to be later, and what such a token wrote unknown to the revoking server is flagged. While the sign-out still waits in the folder, the API refuses the name's recorded tokens. A sign-out that 0.8.0 recorded now ends the tokens of earlier terms.

**Tests.** `TestRevokingATokensNameEndsEveryEarlierTokenAndFlagsItsLaterWrites` and `TestANamesRevocationHoldsFromTheMomentThatItIsStored`. Both failed before.

**Cost.** Each request looks for one more file. [N3602](N3602-waiting-revocation-ends-a-later-token.md) has what becomes of a token that another server made while the revocation waited.
