# N1142: an old page hid the lost dose of a phone that had once been restored

**Found by** an independent tester (a model), as another route to [N1001](N1001-old-gap-hides-a-lost-write.md). The hole was not listed, and the order was plainly due.

**Cause.** A hole at the start of a boot was taken to follow the phone's other boots, unless the phone had been on two devices. One restore set that mark for good, so any old page then excused the hole.

**Fix.** The exception is gone.

**Test.** `TestAnAbsentPageHidesNoLaterHoleOfAPhoneThatWasOnceRestored`.

**Cost.** With two clones in use at once, a write in a lost page can be listed a second time, until it is written off.

**The first fix did harm,** as a second tester showed. A restored phone's boot links to the backup's last write. If that was in a lost page, the
boots since the backup were taken to come before it, so it was listed a second time and put other charts in doubt. The exception is back for holes
that only a link shows (`TestABackupsLastWritesMayBeInAnAbsentPageThoughItsPhoneWorkedOn`).

## N1143, open

If the phone has had nothing stamped since the lost page, its hole is still counted with that page. The server had heard it with an empty outbox in between, but stores nothing of that.
It would need each phone's boot on the roster when a gap is written off, which was not built. `TestAnAbsentPageHidesNoLaterHoleOfAPhoneThatHasBeenQuietSince` is expected to fail.
