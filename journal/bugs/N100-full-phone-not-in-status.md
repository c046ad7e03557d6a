# N100. `status` did not say that a phone's storage was full

**Found by** an independent tester (a model). **Fixed.**

**It showed** as a connected phone that stayed unheard, and kept the site from `whole`, with no reason given. If it had been heard before it filled, nothing showed at all.

**Cause.** The server knew, since the phone says `NoRoom`, and told nobody.

**Fix.** The phone has `no_room` in the status. `lifeboat status` warns by name, and the console's list of phones says so.

**Test.** `TestAPhoneStopsCountingWhileItHasNoRoom`.

**Cost.** None.
