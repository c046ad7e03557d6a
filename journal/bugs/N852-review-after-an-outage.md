# N852: one resent write left all of a revoked server's records last

**Found by** an independent tester (a model).

**It showed** when a write was copied in an outage, and was stamped by a server that was then stolen, and again by its replacement. The night's accepted records were listed after the next morning's.

**Cause.** Q20's fix gave no place to an event that had seen a resent write, lest it come first. Every later record had seen that one.

**Fix.** The event gets its place, and a note that takes the resent writes back with it.

**What went wrong.** The soak, at seed 7320666, found that the first fix also took back writes whose void stamp was their second, and so moved entries that were in their first places. Those are now left alone.

**Test.** `TestAReviewKeepsTheOrderThoughAnEarlierWriteWasStampedAgain`.

**More boots.** With over 64 resent writes between two accepted events, the note has only each boot's last. It used to stop at 64 of those, and now takes as many as the event has room for.
That is about 140 where the event has few edges: `TestAReviewKeepsTheOrderThoughManyPhonesSentAWriteAgain`.

**Left.** The ids of 180 boots take 2,340 bytes, and an event's fields may have 2,048. The resent writes are sealed, so no other entry can take the rest. `TestAReviewKeepsTheOrderThoughEveryPhoneOfASiteSentAWriteAgain` is expected to fail.
The events also stay last if an earlier page is absent at the acceptance. That page may or may not have a resent write's first stamp, and the server has the same evidence either way. Taking such a write back is what failed at seed 7320666.

**Ended** in 0.9.0. An accepted entry is [sealed at its own position](../entries-keep-their-positions.md), and so are the resent writes before it, so no note is needed. That test is an ordinary one now.
