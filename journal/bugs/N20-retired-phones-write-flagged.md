# N20. A retired phone's safe write was flagged "after it was revoked"

**Found by** an independent tester (a model).

**It showed** when a late phone brought the first stamp of a write that had been stamped again, and was safe, before its author retired.

**Cause.** The flag went by an event's first stamp alone, which the revoking server had not known of.

**Fix.** An event is not flagged if it has a stamp that the revocation trusts, and the two are the same byte for byte.

**Not chosen.** Trusting the id alone. A thief could then give an old id to a new dose at the old server, whose stamp comes first.

**Test.** `TestALateFirstStampFlagsARevokedPhonesEventOnlyIfItDiffersFromTheKnownOne`.

**Cost.** Two entries are read, once, for each such event.
