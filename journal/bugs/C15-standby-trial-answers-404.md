# C15. A standby that was being prepared answered the API with 404

**Found by** an independent tester (a model).

**It showed** to a caller that polled the address while `lifeboat standby` ran. A 404 means that a chart has no record.

**Cause.** The trial mounted no handler.

**Fix.** It answers every such request with 503 and the usual JSON.

**Test.** `TestAStandbyThatIsBeingPreparedRefusesTheAPI`.

**Cost.** None.
