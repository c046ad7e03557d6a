# Among pocketed phones, a photo never became safe

**Found by** an independent tester (a model). Five phones with room each woke and synced, and none was sent the photo.

**Cause.** A new large body went to three phones at once or to none, and only phones that were connected at that moment were asked.
Besides, bodies were sent out once a second, and a pocketed phone may be connected for less.

**Fix.** "Three or none" is now asked of the counted phones, connected or not, which `noteCrowded` already worked out. A body that
passes goes to whichever are there. A report from a phone that could take a waiting body starts a round at once, so the body is on its
way before the phone asks whether it may sleep. That serves repairs too.

**The trap.** A body with one copy used to count as a repair, and repairs may use the room that is kept for pages. Simply allowing a
first copy would let a roomy author take one of every photo, and so force them all on to its colleagues until doses stopped being
saved. So a body that has never had three is *gathering*: it stays new, and its missing copies are set against the room for photos.

**Tests.** The story `photo-among-pockets`, and `TestPhotosThatGatherCopiesByTurnsLeaveRoomForOtherRecords`, in which 15 of 30 photos
become safe and the other 15 are counted as waiting for room.

**Cost.** A body may have one or two copies and then be crowded out, if room shrinks. A server that restarts takes those that were
gathering for repairs, though no more of them than had room.
