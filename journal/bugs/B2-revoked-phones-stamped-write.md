# B2. A revoked phone's stamped photo was neither taken nor held

**Found by** an independent tester (a model).

**It showed** as a site in `gaps` with the photo's phone connected. `review list` had the event with no body, and `review accept` succeeded and did nothing.

**Cause.** The review queue took a stamp for a body in four places. The phone's receipt gave the server the index, so its write was passed over as already stamped.

**Fix.** All four ask whether the body is held. Accepting an event that has a position fills that hole before it answers, and fails if the copy differs from what was stamped; before, that check ran later, and nobody was told of a refusal.

**Test.** `TestARevokedPhonesStampedWriteWhoseBodyWasLostIsHeldAndCanBeAccepted`, and `TestAHeldCopyThatDiffersFromWhatWasStampedIsNotAccepted`.

**A wrong guess.** My first test wrote a short photo. Its author then keeps the sealed run, and hands that over as history.

**Cost.** Such an acceptance reads one page on the server's thread.
