# G4. A write-protected stick was never read by a replacement that had any record

**Found by** an independent tester (a model).

**It showed** as 1 of 201 records, while `kit check --copy` read them all.

**Cause and fix.** See G2. While the keeper's own folder is `failing`, for any reason, the reader takes it like another server's. That covers a full stick too.

**Test.** `TestALateStickThatCannotBeWrittenIsStillRead`.

**Cost.** None measured.
