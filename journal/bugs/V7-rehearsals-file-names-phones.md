# V7. The results of rehearsals named phones in the clear

**Found by** an independent tester (a model).

**It showed** as a phone's name in a locked server's `rehearsals` file.

**Cause.** The file was plain JSON, and was read before the server had its key.

**Fix.** It is encrypted, and read once the disk is open. A plain file, or an earlier kit's, is read, overwritten and saved again.

**Test.** `TestUnencryptedResultsOfRehearsalsAreKeptAndEncrypted`.

**Cost.** A power cut during that one rewrite loses the last results, as if there had been no rehearsal.
