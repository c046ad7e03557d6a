# B8. A revoked server counted as the spare

**Found by** an independent tester (a model).

**It showed** as a listed spare and no warning, 50 s after the only spare was revoked. Its own console said that it would take over.

**Cause.** Each reader of the list of peers had to remember to leave revoked keys out. Two of eight did.

**Fix.** The watcher of peers disowns a key as soon as any roster revokes it, so there is one list. A revoked server is sent no roster, so the leader tells it in its answer to a peer, and its `status` and console say so. That word is not signed by the kit, so it is only shown: acting on it would let a thief's server stop an honest spare.

**Test.** `TestARevokedSpareIsNoProtection`.

**Cost.** None measured. `status` has a new field, `role.revoked`.
