# N1071: a new term hides a dose that an app missed

**Found by** an independent tester (a model), through [R31's](R31-open-page-holds-weeks.md) daily term.

**How it showed.** An app was out of reach while another ward's phone saved a dose and was switched off. The server restarted, or paused for 3 s, and died before anyone wrote again. Beside a hub, the app called the dose plainly due.

**Cause.** A hub tells apps how far the history had got, so that they know if they are behind. It named no position of an earlier term, for fear that a later server had lost it.
Looking for other routes found two: the position was only in memory, and only a hub's counted, though the hub may have been off too.

**Fix.** Every phone keeps that position on its disk, whatever its term, and tells its hub. It leaves out what is void or written off, which answers the fear.

**Test.** `TestAnAppDoubtsASavedDoseThatItMissed` has a restart, a replacement and both other routes. All four failed before.

**A test had relied on the bug.** In `TestADoseThatTheAPISavedAsTheServerDiedIsNotPlainlyDue`, an app that had been behind for a minute was expected to vouch for another chart, which it did only because of the new term.
That case now expects doubt, and a new one, whose replacement lasts 8 s, expects none.

**Cost.** One small stored record, rewritten at most every 12 s while the history grows. If the very last record is lost and not yet written off, and nobody writes, an outage has every dose in doubt.
