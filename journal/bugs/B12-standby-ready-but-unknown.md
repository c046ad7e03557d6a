# B12. A standby was `ready` though no phone knew it

**Found by** an independent tester (a model).

**It showed** when a revoked standby was replaced at the same address with no phone awake.

**Cause.** The records that phones must hold were matched by address, so the revoked standby's counted. Phones do not dial that one.

**Fix.** They are matched by key too.

**Test.** `TestAStandbyInARevokedOnesPlaceIsNotReadyUntilPhonesKnowIt`.

**Cost.** A standby that replaces another is `pending` until three phones have heard of it.
