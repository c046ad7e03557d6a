# G6. After a restart, `rehearse` passed by leaving out saved photos

**Found by** an independent tester (a model).

**It showed** with the photos' holders away, and no room on the phones that were there. A real rebuild gave 34 of 61.

**Cause.** Which photos a phone had kept was only in memory. After a restart they counted as new and crowded out, and a rehearsal leaves those out.

**Fix.** A photo is left out only if it is known never to have been safe: this server has stamped it since it started and seen no phone keep it, or its author still reports it as waiting.

**Not chosen.** Storing the set. It would have had to be durable before every word that a photo is safe.

**Tests.** `TestPhotosThatAreSafeOnAbsentPhonesStillCountAsSavedAfterARestart`, and `TestPhotosThatNeverHadRoomAreLeftOutOfARehearsal` for the other direction.

**Cost.** After a restart at a full site, a rehearsal fails for photos that never had room if their authors are away or are the API. A real rebuild would lack them too.
