# N852: one resent write left all of a revoked server's records last

**Found by** an independent tester (a model).

**It showed** when a write was copied in an outage, and was stamped by a server that was then stolen, and again by its replacement. The night's accepted records were listed after the next morning's.

**Cause.** Q20's fix gave no place to an event that had seen a resent write, lest it come first. Every later record had seen that one.

**Fix.** The event gets its place, and a note that takes the resent writes back with it.

**What went wrong.** The soak, at seed 7320666, found that the first fix also took back writes whose void stamp was their second, and so moved entries that were in their first places. Those are now left alone.

**Test.** `TestAReviewKeepsTheOrderThoughAnEarlierWriteWasStampedAgain`.

**Left.** A note holds 64 ids. With more resent writes between two accepted events it has only each boot's last, and with over 64 boots the events stay last. So they do if an earlier page is still absent at the acceptance.
