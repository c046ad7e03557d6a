# N9. A replacement waited for ever for a phone that had retired

**Found by** an independent tester (a model).

**It showed** as a replacement that listed the phone as unheard, and never said `whole`.

**Cause.** The phone deleted its key as soon as the server had recorded the end of its retirement. If the server died before other phones held that record, nobody could say so again.

**Fix.** An erased phone is not welcomed, and so keeps its key, until that record is on three phones. A replacement that lacks it ends the retirement afresh.

**Test.** `TestAPhoneDeletesItsStoreOnlyOnceOthersKnowThatItHasRetired`.

**Cost.** The last step of a retirement needs three other phones awake. The records are erased before that. At a mission's close nothing waits, since no phone will be left.
