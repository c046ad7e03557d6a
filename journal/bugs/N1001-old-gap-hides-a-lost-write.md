# N1001: one written-off page hid every later lost write

**Found by** an independent tester (a model). A destroyed phone's second write was here, and its first, a dose, was not. At a site that had once written off a page, nothing listed it, and the order was plainly due.

**Cause.** A hole was excused if an absent page lay between the stamps on either side. Before a boot's first write there is no stamp, so any old page would do. Named writes were excused by any absent page at all.

**Fix.** A page excuses only what it could hold (`history/absentpages.go`). The phone must have been enrolled by that term. A hole at the start of a boot also follows the phone's other boots, unless the phone has been on two devices.

**What cannot be known.** A phone that is older than the page, and has had nothing stamped since, gives the same evidence whether the hole was in the page or was never stamped. It is counted with the page.

**Not built.** Looking up each named write's own neighbours would read the disk for each of thousands at every request. Such a write is listed and marks its chart in any case.

**Tests.** `TestAnAbsentPageHidesNoHoleOfAPhoneThatWasEnrolledLater` and `TestAnAbsentPageHidesNoHoleInABootThatBeganLater`.
