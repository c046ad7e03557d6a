# A5: two replacements on one network both led for good

**Found by** a study of outages. **Fixed.** With 36 phones, one now leads 2 s after their networks are joined. Two that are started together have settled it before either is looked at.

**Cause.** A server asked only at the addresses on its roster. Two blank ones each had the dead server's, and each phone stayed with the first that it reached, so no roster ever named both.

**Fix.** A leader asks by multicast DNS, and at the addresses that its phones found or were given and its roster lacks. It does so every 1.5 s while a phone is unheard.
It goes on every 6 s while any is away or written off, since the operator may write off the very phones that are with the other server.

Each way covers what the other misses. Multicast finds a server that no phone has seen, as when a split heals and every phone stays connected. A phone's word crosses a network that passes no multicast.

**A hint is asked once a round, and watched only if a server of the site answers.** The table of watched addresses has 64 places and never forgets, so false answers could otherwise have filled it.

**What went wrong.** The new message first took a number that another had, and the later one silently replaced it. The server hung up on each phone that sent it.

**Tests.** `TestOneOfTwoReplacementsYields`, by each way alone, and `TestAServerOnANetworkIsNotSentToItsOwnLoopback`.

**Left.** Two servers that pass no multicast, with no phone that knows both, cannot meet. The boards then warn ([A6](0.8-A6-board-under-two-leaders.md)).
