# N482. `rehearse` passed by leaving out saved entries that had been sent again

**Found by** an independent tester (a model). **Fixed.**

**It showed** after a restart with two of ten phones awake, and an import of the site's own export that timed out. The rehearsal left out
60 safe photos as not saved yet, and passed. A real rebuild from those phones lacked 24.

**Cause.** A rehearsal left out all that somebody was waiting to hear was safe. An import, a resent API write and an acceptance wait for old entries too.

**Fix.** The replicator notes which entries those three wait for that it had not just stamped, and a rehearsal keeps them in.

**Test.** `TestSavedEntriesThatAreSentAgainAreNotLeftOutOfARehearsal`.

**Cost.** A rehearsal can fail while a body that an import has put back is still being copied. A real rebuild would lack it too.
