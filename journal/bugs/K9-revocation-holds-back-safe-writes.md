# K9. Revoking a server holds back safe writes whose holders were away

**Ending:** no fix is possible. The product says what it does not know.

**Found by** the project's own records.

**Why.** Take two sites, in each of which the replacement knows entries 1 to 100 when it revokes the old server.

- In the first, entry 101 became safe on three phones that then went off shift, and the server was stolen afterwards.
- In the second, the server was stolen at entry 100. The thief made up entry 101, with any author and time, and gave it to three phones that had not heard of the revocation.

An entry's only signature is its server's, and the thief has that key. Checkpoints have the same signer. An author drops a write from its outbox once it is safe, so it cannot say that it wrote it. Nobody recorded when the theft was. So the two sites' phones can hold the same bytes, and any rule that admits the first entry admits the second. Only a person can tell them apart.

**What the product does.** It loses nothing, and says so. Such entries are held for review and counted under `except`. Their phones keep them, and neither retire nor erase themselves at a close, until they are accepted and safe. The closing page counts those that the archive will lack. The roster's bound of 2,048 names is what stops a thief from filling every phone; beyond it the entries still come back with their phones, which the roll call waits for.

**Test.** `TestSafeWritesThatARevocationExcludesReachReview`, and the simulator's check that the history and the review have everything between them.
