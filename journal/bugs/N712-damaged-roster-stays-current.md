# N712. A stick whose first block was damaged stayed current, and restored nothing

**Found by** an independent tester (a model). **Fixed.**

**It showed** as a stick that said `current` for as long as it stayed in, and gave a blank server no record. The block had the roster's first pieces, without which no seal can be checked.

**Cause.** The scrubs read only runs and shares. Everything else is read once, at a start, and then used from memory: the roster, checkpoints, invitations and the like.
So its holder went on reporting a roster that its disk had lost. Finding a damaged run beside it made things worse, since compaction then buried the pieces for good.
A server's own disk, a spare and a mirror had the same fault.

**Fix.** It is in the store, which all four share.

- A patrol reads every file in turn, for ever, at 256 KB a second. On Linux it first drops the file from the system's cache, or it would only be checking memory. It also notices a file that is cut short or gone.
- The store keeps a copy in memory of every record but the bulk, and writes that where it would have buried the record. It does the same if the file only gives read errors, and a stick is then `failing`.
- A mirror gives up the runs that its store has dropped, is not `current` from then on, and syncs at once. Before, an idle one checked one run in two minutes.

**Not chosen.** Having the roster check and store its own pieces would have left a dozen other kinds of record, each needing the same.
Opening the stick again after any damage would mend it, but not a leader's disk, which has nobody to copy.

**Tests.** `TestAStickWhoseFirstBlockIsDamagedIsMendedAndAloneRebuildsAServer`, `TestAServerOrMirrorWhoseFirstBlockIsDamagedMendsItsDisk` and `TestARememberedRecordOutlivesItsPartOfTheLogThoughNobodyReadsIt`.

**Cost.** The reading, and memory for a second copy of the roster and up to 32 MiB of other records.

**Left.** A round takes about an hour for each gigabyte. Damage that comes within the last round, or while the stick is out, still needs a phone's roster. No real stick was damaged: the tests write over files.
