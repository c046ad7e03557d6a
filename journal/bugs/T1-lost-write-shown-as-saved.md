# A lost or unreadable write was labelled Saved

**Found by.** An independent tester (a model).

**How it showed.** One bit of an outbox record went bad, or its file's reads failed. No other device had the allergy or the dose. Its label said Saved, and the lock screen counted nothing. R34 is the same loss, which the project's own records admitted.

**Cause.** The app took any of its own records that was not in the outbox for safe.

**Fix.** Saved now needs evidence. The engine stores the ids that a server has called safe, one range for each boot. The chart cache lists each own write until the engine says that of it. A listed write that is neither safe nor readable in the outbox is put back from its chart, under its own id (`Phone.Restore`). If no chart has it, the Inbox says so and the lock screen counts it. The first start on a cache of 0.7.0 lists its unstamped writes, so those that it lost are sent too.

Two simpler rules were dropped on paper. A position proves only a stamp. A list of lost ids cannot be made, since a damaged record no longer says which write it was.

**Test.** `TestAWriteThatTheOutboxLosesIsSentFromItsChart`, `TestAnUnreadableWriteIsSentFromItsChart`, `TestTheAuthorIsToldOfALostWriteThatHasNoCopy` and `TestAnEarlierReleasesCacheIsLookedThroughOnce`.

**Cost.** One more small record is written each time writes become safe. Writes from before the upgrade have no ids on that list, so they count as safe if their position is at or below the highest that the phone had seen safe. `phone run` has no charts, and still only logs the loss.
