# A8. Photos stopped becoming safe on phones that sync often

**Found by** an independent tester (a model).

**It showed** as a backlog of photos that stalled for good, with room everywhere.

**Cause.** A phone is sent no photo while another is on its way. That ended only when a count saw it kept, or after 5 s in which the phone was sent nothing at all. A copy released before the count was never seen, and each sync started the 5 s again.

**Fix.** A release ends the wait, and the 5 s run from the last message in the lane for copies. The copies that replace lost ones had the same clock.

Also: a phone said that it had declined an index that went ahead of a photo, and was then offered nothing for 5 s. That is why a dose after a photo took seconds to become safe.

**What failed.** `TestATailThatDoesNotFitIsSentOnce` had passed only because 17 of its 20 photos were stalled in those 5 s. It now demands that all are safe, and then measures five syncs in place of one.

**Test.** `TestAPhotoThatWasNeverSeenKeptHoldsUpNoOther`, `TestAnIndexAheadOfAPhotoIsNotDeclined`.

**Cost.** None measured.
