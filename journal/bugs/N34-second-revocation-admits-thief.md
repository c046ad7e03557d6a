# N34. Revoking a server a second time let the thief in

**Found by** an independent tester (a model).

**It showed** as a thief's token, which the operator had dismissed, exporting everything under a bare `whole`.

**Cause.** A revocation allows every roster record that its server has, and a server stores void records too. Revocations of one key are united.

**Fix.** A server that knows of a revocation signs no other.

**Test.** `TestRevokingAServerAgainLetsNoneOfItsVoidActsIn`.

**Cost.** None. Two servers that each revoke it, unaware of each other, still allow all that either had heard of, as each would alone.
