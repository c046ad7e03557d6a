# N4400. Authors had their saved writes, and the replacement called them missing

**Found by** an independent tester (a model).

**It showed** when the server and the three keepers were destroyed while the other phones slept. They woke to a replacement, and 45 of their 45 saved writes stayed missing. A needless restart of that server brought them all back.

**Cause.** An author remembers its saved writes until syncs have spread them. It stored and listed them only once it had itself been some time without a server. A phone that slept through the outage, or whose server was replaced at once, never had been.

**Fix.** On each new link it notes those that were saved in another term, and stores and lists them once that server says that it is not rebuilding. The server asks for those that it lacks. Until then, which took about 5 s, it lists them as missing.

**What failed first.**

- Offered at the welcome, they were fetched beside the pages that had them, and an opened chart waited for the whole history.
- Left to the ordinary ping, 30 of the tester's 45 stayed missing. A phone pings only when its link is idle, so one with such writes now pings in any case.
- A revoked server's stamps, offered at once, got new positions though their keepers were about to bring the old ones. Such a write now waits until it is accepted, or for two minutes if the roster does not list it for review.
- The simulator then found two answers: a write that was accepted after its turn went to a second replacement, and not to the first.

**Test.** `TestAnAuthorThatMissedTheOutageStillReturnsItsSavedWrites` got none of them back without the fix.

**Cost.** After a quick restart each recent author signs, stores and lists its last minutes' writes, as it already did after any longer outage. Three of the server's fixtures, which strip every copy of a page, now first let its authors forget it.

**Not changed.** They are in memory until then, so an app that is closed first no longer has them.
