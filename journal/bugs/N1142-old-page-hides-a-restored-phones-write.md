# N1142: an old page hid the lost dose of a phone that had once been restored

**Found by** an independent tester (a model), as another route to [N1001](N1001-old-gap-hides-a-lost-write.md). The hole was not listed, and the order was plainly due.

**Cause.** A hole at the start of a boot was taken to follow the phone's other boots, unless the phone had been on two devices. One restore set that mark for good, so any old page then excused the hole.

**Fix.** The exception is gone.

**Test.** `TestAnAbsentPageHidesNoLaterHoleOfAPhoneThatWasOnceRestored`.

**Cost.** With two clones in use at once, a write in a lost page can be listed a second time, until it is written off.

**The first fix did harm,** as a second tester showed. A restored phone's boot links to the backup's last write. If that was in a lost page, the
boots since the backup were taken to come before it, so it was listed a second time and put other charts in doubt. The exception is back for holes
that only a link shows (`TestABackupsLastWritesMayBeInAnAbsentPageThoughItsPhoneWorkedOn`).

## N1143

If the phone had had nothing stamped since the lost page, its hole was still counted with that page. The server had heard it in between, and stored nothing of that.

Each report now has the id of the phone's last write. The phone is fenced by then, so nothing that it writes later can be in an earlier term. A server that lacks a page puts that id on the roster, with the phone's earlier boots, once for each phone.

The first plan was to record these beside the gap's write-off. But a phone that is heard after the write-off would then have none, and the loss is as hidden before the write-off as after.
The boot alone, as we had thought, is too little: a phone that runs on from before the loss has the lost page's writes and the hole in one boot.

A phone remembers eight boots. A write of an older one that a new record names is taken for a later write, and so may be listed twice. That hides nothing.

**Tests.** `TestAWriteThatDiesWithItsPhoneIsAGapThoughAnOldPageIsLost`, for a skipped write and a named one, which said `whole` without the records, and `TestAnAbsentPageHidesNoLaterHoleOfAPhoneThatHasBeenQuietSince`.
