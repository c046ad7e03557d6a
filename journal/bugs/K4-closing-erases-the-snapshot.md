# K4. Closing a mission erased records that the archive lacked

**Found by** a review.

**Ending.** Fixed.

**It showed** sooner than the review had thought. A chart had an allergy from the snapshot while its page was missing. Writing the page off took the allergy off the chart, the archive lacked it, and the phones then erased their snapshots.

**Cause.** A snapshot's entries were only lent to early charts, and never counted as held by anyone.

**Fix.** A server signed each of them with its position and body. Once that position is written off, the server seals the entry there, and it is history. At a close with anything written off, it fetches each phone's snapshot, and releases the phone only when an archive has all that this had.

**Not built.** Having the phone refuse: every phone has a snapshot, so none would ever erase itself. Stamping the entries again: later authors had seen the old positions, so old moves would put discharged patients back on the board.

**Tests.** `TestAWriteOffKeepsTheRecordsThatASnapshotHad`, `TestALatePhoneKeepsItsSnapshotUntilAnArchiveHasWhatWasWrittenOff`.

**Cost.** About 200 KB from each phone, one at a time, at such a close. A written-off page is left in many small runs.
