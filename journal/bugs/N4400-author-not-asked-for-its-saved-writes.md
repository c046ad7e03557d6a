# N4400. Authors had their saved writes, and the replacement called them missing

**Found by** an independent tester (a model).

**It showed** when the server and the three keepers were destroyed while the other phones slept. They woke to a replacement, and 45 of their 45 saved writes stayed missing. A needless restart of that server brought them all back.

**Cause.** An author remembers its saved writes until syncs have spread them. It stored and listed them only once it had itself been some time without a server. A phone that slept through the outage, or whose server was replaced at once, never had been.

**Fix.** It also stores them at the first welcome on a link, if they were saved in another term. They are listed ahead of its report, so the server does not count it as heard until it has them. A later term on the same link is the same server, and costs nothing.

**What failed first.** The first draft offered a revoked server's stamps at once too. They then got new positions, though their keepers were about to bring the old ones, and the tests of review failed. Such a write now waits two minutes, and is offered only if the roster does not by then list it for review.

**Test.** `TestAnAuthorThatMissedTheOutageStillReturnsItsSavedWrites` got none of six writes back without the fix.

**Cost.** After a quick restart each recent author signs, stores and lists its last minutes' writes, as it already did after any longer outage.

**Not changed.** They are in memory until then, so an app that is closed first no longer has them.
