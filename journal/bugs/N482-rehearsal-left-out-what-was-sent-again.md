# N482. `rehearse` passed by leaving out saved entries that had been sent again

**Found by** an independent tester (a model). **Fixed.**

**It showed** after a restart with two of ten phones awake, and an import of the site's own export that timed out. The rehearsal left out
60 safe photos as not saved yet, and passed. A real rebuild from those phones lacked 24.

**Cause.** A rehearsal left out all that somebody was waiting to hear was safe. An import, a resent API write and an acceptance wait for old entries too.

**Tried, and undone.** Noting which entries those three wait for that the server had not just stamped, and keeping them in. A browser test then showed that no rehearsal passed
after a handover file had brought back a large body that was not yet safe. The old fault needs a rarer sequence.

**Fix.** Only entries that the server already held when they were sent again are kept in. The first attempt also kept in a body that a file had just put into a hole.
That had been in no rehearsal before, and is now treated like a new write. So sending something again never changes what a rehearsal covers.

**Tests.** `TestSavedEntriesThatAreSentAgainAreNotLeftOutOfARehearsal`, and `web/test/afterfire.test.js` for the handover.
