# N236. An order was still due if its dose was in a later page that is lost

**Found by** a review of N98's fix.

**Cause.** Only an order whose own position was written off was doubted.

**Fix.** So is one whose last dose comes before a written-off entry that may be a dose on its chart. By default any may be. A server clears those that an index
names or that the directory gives to other charts, and says so in each `Chart`. The app asks again for the charts that have `lost`, once after each write-off,
new term or change of standing, and stores the answer.

**Not chosen.** Doubting every order before any write-off. That blanks the due times of the whole site for the loss of a few entries of other charts.
The counts on a chart's own entries cannot clear it, since they say nothing of its other spellings or of what followed its last entry.

**Tests.** `TestAnOrderWhoseDoseWasInALostPageIsNotSaidToBeDue`, `TestACourseIsDoubtedOnlyWhileALostEntryMayBeItsLastDose`, `TestAWriteOffDoubtsOnlyTheOrdersWhoseDosesItMayHaveHad`.

**Cost.** `Chart` has one more field. Where neither an index nor the directory speaks for a lost entry, every order that has had no dose since does lose its due time, and raises `lost`.
So it is on a phone for the few seconds until the server has answered.
