# N1019. A spare lacked the records under review

**Found by** an independent tester (a model). 0.7.0 has it too. **Fixed.**

**It showed** when a revoked phone connected once, and its dose was held. The server died, and the spare had no such dose to review.

**Cause.** A spare copies runs, and a held event is in none. Only the USB copy carried them.

**Fix.** The leader offers each spare and mirror the ids and void positions of what it holds, and sends the events that it is asked for (`review/mirrored.go`). They are stored under the leader's own keys, so a takeover finds them.

**Not chosen.** To send them all at each connection is simpler, but a mirror on a failing link would get up to 256 MB again each time. To ask by the roster's list would miss all past its 2,048.

**Tests.** `TestASpareThatTakesOverHasWhatWasHeldForReview` and `TestRecordsThatASpareHasCopiedHaveStillSeenEachOther`.

**Cost.** Two kinds of message, and some tens of bytes for each held event at each connection. A mirror at headquarters now has held and rejected records too.
As on the stick, the stamp of an entry whose position is valid and vacant is not copied. If a spare accepts it, it gets a new position.

It is still listed in its place. `TestAnEntryThatASpareAcceptsGoesBackToItsOwnPosition` requires that, and is expected to fail on the position.

**Ended** in 0.9.0. The side channel has gone. A held entry is in [a wrapper](../held-records-are-entries.md), stamp and all, and a spare copies that like any entry. That test is an ordinary one now.
