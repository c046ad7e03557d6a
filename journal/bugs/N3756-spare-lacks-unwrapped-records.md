# N3756. A spare lacked what awaited review beyond 8 MiB of one phone's

**Found by** the project's own records. **Fixed.**

**It showed** when a revoked phone had handed in six records of 2 MiB, and the spare took over with four of them.

**Cause.** A held record reaches a spare in a wrapper, among its runs. Phones keep wrappers too, so wrapping is bounded, and stops while they are full. Only the USB copy was given the rest.

**Fix.** The leader sends each spare and mirror the records that have no wrapper, with their stamps and void positions, and it stores them where its own queue will look. One message of about 256 KiB is in flight at a time, in the lowest lane. A mirror lists what it has at each welcome, so nothing crosses twice.

**Tests.** `TestASpareThatTakesOverHasMoreForReviewThanPhonesAreGiven`, which failed before. Its spare now has a key of its own, as a real one does: one with the leader's key is the USB copy. `TestACopyHasARecordsStampsToo`.

**Cost.** Two messages. A thief can put on a spare as much as on the leader, which is 256 MiB until some is decided.
