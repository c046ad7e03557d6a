# R21: a clone's write was dropped because its id was known

**Found by** a review of the project's records.

**It showed** when a device was cloned with its memory. Both copies gave the next id to different writes, and the second was acknowledged unread.

**Fix.** A server compares a write that comes under a known id, from a phone or a file. One that differs is held for review, and its phone keeps it.
A backlog is listed by ids alone. So when the server says which of those it has, it adds up their times, and a phone whose own sum differs sends them after all.

**What went wrong.** At first that phone still took the receipts that the server had queued by id, and called 36 of 40 writes safe while they awaited review.
A held write also kept its counter under its new boot, which would now list the earlier counters as missing.

**Why times, and not digests.** A digest needs every body read from the disk after each failover. Times are in the index.

**Left.** Two writes with one id and one millisecond can pass for the same. Holders are still released by id, so a destroyed clone's write is kept only if some holder got both.

**Tests.** `TestASecondWriteUnderOneIDIsKept` and `TestAPhonesWritesAreHeldIfItsCloneHasUsedTheirIDs`.

**Cost.** Up to 8 MB of times in memory, and one read on the server's thread of each page that has resent writes.
