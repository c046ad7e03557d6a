# N4150. A batch that was only partly taken counted as taken

**Found by** a review of dropped errors (a model), and then shown in a test.

**How it showed.** A phone that is revoked, or whose disk is full, hands in a batch. The server's disk fails one read while it judges the first write. The later writes were neither stamped nor held, no chart was marked, and the phone did not offer them again until the next term, which can be a day away.
A full review queue likewise ended a full phone's batch, or a record of a handover file, at the first write that it turned away.

**Cause.** Such a phone gets no receipts, and takes the next request as proof that the last batch arrived. `takeBatches` dropped the error and asked for the next.

**Fix.** The server ends the connection, as it does for any other phone, and the phone sends the batch again. A full queue no longer ends a batch: each write is stamped, held or marked on its chart.

**Tests.** `TestABatchThatTheDiskInterruptsIsAskedForAgain` and `TestEveryWriteOfAFileThatAFullReviewTurnsAwayMarksItsChart`.

**Cost.** One reconnection for each failed read.

**Also read.** A sum that could not be read once let a holder drop its copies unchecked. That code has gone: `Books.Prove` says that a stretch differs if it cannot be read.
