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

## Still open

Two writes with one id and one millisecond pass for the same. And a phone whose role is `holder` cannot read what it carries, so it drops by id.
To close either, every holder would have to send all that it carries, or the server read and hash every body, after each outage. Neither was built.
`TestACarriedWriteIsKeptThoughItsClonesHasTheSameIDAndTime` is expected to fail.
