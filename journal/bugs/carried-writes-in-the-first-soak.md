# Faults of carried writes, from their first soak

**Found by** the simulator, before any release had them. **Fixed.**

**A carried write was stamped below what its author had seen** (seed 97001235, and 14 others in 12,493). An author's own connection brings its roster, which makes an older leader open a higher term. A holder can bring the write before it has that roster.
The server now treats the positions in a carried write's `seen` as it does those in a phone's report, and opens a higher term first. Rosters now travel ahead of copies too, so that is needed only where a holder's roster is damaged. The story is `copies-reach-an-older-term`, shortened from the seed.
We tried to write one with `expect` lines, and it passed without the fix, because the leader opened a new term as soon as the holders returned.

**A chart was called complete while a carried write waited for review** (seed 97000048). A stolen server had revoked the author, so the write was held, and its holders owed nothing more. The operator then dismissed that revocation, which took the author out of `except`.
Holders now owe such writes again, as the author's own outbox already did. The story is `copies-of-a-reinstated-author`.

**A holder that once gave no answer was never used again** (seed 97011733). A hub leaves a late holder out until it answers, and sends it nothing more to answer. With three phones, no write was copied for as long as that link lasted.
The hub now tries a late holder again if it is still talking 20 s later. The story is `copies-return-to-a-holder-that-was-silent`.

**A phone hung up on the receipt for its backlog** (seed 98001782). A later write of that phone had been stamped first, so the server put a note on each earlier one. A backlog's receipt is an outline, which the author fills from its outbox, and that no longer matched the seal.
Such a stretch now gets an ordinary index. The test is `TestABacklogThatComesAfterItsPhonesNewestWriteGetsItsReceipts`.
