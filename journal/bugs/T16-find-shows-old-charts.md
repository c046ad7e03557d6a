# Find showed a recalled unit as in stock

**Found by.** An independent tester (a model).

**How it showed.** After a phone had been shut, Find gave a discarded unit as in stock, and a dead patient as in a ward.

**Cause.** Find read cards and charts without asking whether they were behind.

**Fix.** Find carries the board's warning. It fetches a unit that is behind, warns until that comes, and searches again. It gives no ward for a patient whom the server's list has dropped.

**Test.** `TestFindDoesNotPassOldChartsForCurrent`. Its first form passed without the fix, since the phone had room for all that it had missed.

**Cost.** None known.
