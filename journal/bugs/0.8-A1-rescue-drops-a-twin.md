# A1 of 0.8.0: a rescue dropped a clone's second write under one id

**Found by** a review of the design (a model). **Fixed.**

**It showed** when two copies of one running phone each had an unsent write with the same id. The rescue had one, and its report listed nothing.

**Cause.** The rescue skipped any write whose id had a stamp. It had its own rules for arriving writes, as did each other way in.

**Fix.** [One table](../one-table-for-arriving-writes.md) judges every such write. The second is listed for review, under an id of its own.

**Tests.** `TestARescueKeepsBothOfTwoOutboxesWritesUnderOneID`, and `TestAWriteMeetsTheSameFateWhicheverWayItComes`.
