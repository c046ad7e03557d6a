# R21: a clone's write was dropped because its id was known

**Found by** a review of the project's records.

**It showed** when a device was cloned with its memory. Both copies gave the next id to different writes, and the second was acknowledged unread.

**Fix.** A server compares a write that comes under a known id, from a phone or a file. One that differs is held for review, and its phone keeps it.
A backlog is listed by ids alone. So when the server says which of those it has, it adds up their times, and a phone whose own sum differs sends them after all.

**What went wrong.** At first that phone still took the receipts that the server had queued by id, and called 36 of 40 writes safe while they awaited review.
A held write also kept its counter under its new boot, which would now list the earlier counters as missing.

**Why times, and not digests.** A digest needs every body read from the disk after each failover. Times are in the index.

**Tests.** `TestASecondWriteUnderOneIDIsKept` and `TestAPhonesWritesAreHeldIfItsCloneHasUsedTheirIDs`.

**Cost.** Up to 8 MB of times in memory, and one read on the server's thread of each page that has resent writes.

## On holders

Holders were still released by id, so a destroyed clone's write was kept only if one holder had both.

**Fix.** A release now has the sum of the times of each range. A holder whose own sum differs keeps those stretches, and lists them as rivals. The server fetches them, holds for review the writes that differ, and releases the rest.
A write in a holder's file is compared too.

**A trap.** The first design had a holder skip the comparison for a stretch that it had marked. A second release that was already on its way would then have dropped it. So the server says which ranges to compare.

**Tests.** `TestACarriedWriteIsKeptIfTheServerHasItsClonesUnderTheSameID`, `TestAWriteInAHoldersFileIsKeptIfTheServerHasItsClonesUnderTheSameID` and `TestAHolderKeepsOnlyTheCarriedWriteThatDiffers`.

**Cost.** About 30 bytes for each range of a release, and the holder decodes each stretch's index once more. To release three holders of 300,000 writes took the server 0.13 s, and each holder up to 0.3 s, in one run. The comparison comes once the other write is safe, so the site can say `whole` for a moment before it.

## Times were not enough

Two writes with one id and one millisecond passed for the same. And a phone whose role is `holder` cannot read what it carries, so it dropped by id.

**Fix for holders.** A release names the ids that are unproved. The holder sends those stretches bare, with only their heads and signatures, which even a locked one shows.
Off its thread, the server checks the signatures against its own writes. The holder drops those that match, and lists the rest as rivals. The sums of times are gone, and a holder decodes nothing.

**Fix for authors.** The sum that spares an author its backlog is now of each write's content. The worry above, of reading every body, was wrong: to get a page's times, the server already read its file whole. It now hashes that too.

| Option for holders | Why not |
| --- | --- |
| A sum of contents, as for authors | Each holder would decode every body, and one that may not read would have to send all that it carries. |
| The head in a stretch's key | It covers only the last of the chains that a holder has joined. |

**Tests.** `TestACarriedWriteIsKeptThoughItsClonesHasTheSameIDAndTime`, for both roles, and `TestAPhonesWritesAreHeldIfItsCloneHasUsedTheirIDs`, whose twins now have one time.

**What went wrong.** A holder whose disk failed just as it was released never asked again, which the story `copies-of-a-revoked-author` caught. It now tries every 10 s.
And once the test's twins were on the server's disk, the phone dropped all 40 writes while they awaited review. It had ignored the queued receipts that come with no index, but not those with one. It now ends the connection, which ends those receipts, and sends each write on the next.

**Cost.** One more round trip for each 32 stretches, about 130 bytes for each, and a hash of each carried write on the server for each of its holders.
