# N924: a restored phone's lost writes are still listed last

**Found by** an independent tester (a model), as two routes that M14's fix missed. 0.7.0 has both. **Fixed in a rescue. Open on a server, if the phone restarted between the lost writes.**

## In a rescue

Notes 012345 were exported as 051234, since a rescue did not use `StampCarried`. It now does, for writes that only holders have.

**Test.** `TestARescueListsARestoredPhonesLostWritesBeforeItsLaterOnes`. **Cost.** M14's note on each such line.

## On a server (open)

012345 is listed as 015234 or 012534. No write is lost.

**Cause.** Holders are asked for one boot at a time, in the order of the boots' random ids. If a later lost boot comes first, its link leads to a boot with no stamp, so `pastOf` cannot tell that the restored phone's new boot is on another branch. The entry is sealed with no note.

**Options, none built.** Time ran out.

- Sort each answer's boots by their links. That does nothing, since an answer has one boot of each author.
- Go by the clock alone where the links break off. The other boot may be an ancestor whose clock was fast, and the note would then contradict the links for good.
- Put off a boot whose link names a write that holders still offer. This looks right. It needs a way to end the wait when that holder leaves, and soaks, since it changes how every outage ends.

**Test.** `TestLostBootsThatComeOutOfOrderAreListedBeforeLaterOnes` is expected to fail. It brings the boots by file, so that their order is fixed.
