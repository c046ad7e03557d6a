# A2 of 0.8.0: a revoked phone's file reported two held records, and stored one

**Found by** a review of the design (a model). **Fixed.**

**It showed** when a revoked phone had been cloned, and two writes had one id. The same happened over a link, from a holder, in an import, and for a reader's phone.

**Cause.** The queue is keyed by id, and kept the first. Only some callers first asked whether the write differed.

**Fix.** Nothing reaches the queue but through [the one table](../one-table-for-arriving-writes.md).

**Test.** The cases "its twin held" of `TestAWriteMeetsTheSameFateWhicheverWayItComes`.
