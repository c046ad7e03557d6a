# N924: a restored phone's lost writes are still listed last

**Found by** an independent tester (a model), as two routes that M14's fix missed. 0.7.0 has both.

## In a rescue

Notes 012345 were exported as 051234, since a rescue did not use `StampCarried`. It now does, for writes that only holders have.

**Test.** `TestARescueListsARestoredPhonesLostWritesBeforeItsLaterOnes`. **Cost.** M14's note on each such line.

## On a server

012345 was listed as 015234 or 012534, if the phone had restarted between the lost writes.

**Cause.** Holders are asked for one boot at a time, in the order of the boots' random ids. If a later lost boot comes first, its link leads to a boot with no stamp, so `pastOf` cannot tell that the restored phone's new boot is on another branch. The entry is sealed with no note.

**Fix.** The earlier boot completes the links when it comes, so its note places the later one too (notes 136 and 137). Nothing waits.

**Options that were not built.**

- Sort each answer's boots by their links. That does nothing, since an answer has one boot of each author.
- Go by the clock alone where the links break off. The other boot may be an ancestor whose clock was fast, and the note would then contradict the links for good.
- Put off a boot whose link names a write that holders still offer. This first looked right, but does nothing for a holder that comes a day late.

**Tests.** `TestLostBootsThatComeOutOfOrderAreListedBeforeLaterOnes`, and 500 drawn histories of restarts and restores in `TestLostWritesAreListedAsTheyWereWrittenInWhateverOrderHoldersBringThem`.

**Cost.** Stamping the first of a run of lost writes reads the last entry of each of its phone's other branches.
