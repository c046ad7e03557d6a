# N291. A spare that had been off brought back a time that the site had given up

**Found by** a review of N165's fix. **Fixed.**

**It showed** when a spare's copy ended at a stamp that was 90 days fast, and the leader's clock was put right while it was away. Once it led, a write that had waited two minutes was stamped 90 days late.

**The wrong guess** was that any spare would do so. One that has copied the later stamps passes over the fast one, as a restarted leader does.

**Cause.** The floor for new stamps was judged once, from the disk, and news could only raise it.

**Fix.** When a client brings a higher term that was not opened far ahead of this server's clock, a floor that is far ahead is given up. Fast stamps of lower terms are passed over from then on.

**Test.** `TestATimeThatWasGivenUpDoesNotComeBackWithASpareThatMissedIt`.

**Cost.** If this server's clock and that of the last term's server are both over five minutes slow, it goes by its own until the phones outvote it.
