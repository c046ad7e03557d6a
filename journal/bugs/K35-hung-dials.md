# K35. On links that often hang, a write could stay local for most of a minute

**Found by** the project's own records. **Fixed** for a handshake that hangs as a phone dials again.

**Cause.** A dial whose handshake hung took 10 s, or 8 in a browser, and no second one was made to that address meanwhile. A few in a row added up.

**Fix.** In the first 5 s of a search, a dial is begun again after 2 s and twice the last good dial, once for each address.

**What lost.** Racing a second dial does nothing in a browser, which may have only one socket connecting to an address (RFC 6455, 4.1). A short limit for every dial would
never let a crowd through a slow channel. A server that comes back after an outage meets that crowd, so later dials keep their 10 s.

**What cannot be quicker.** Until it ends, a second hung handshake in a row looks just like one in a crowd, or one that a spare is holding.
A phone that can reach a server whose handshakes take 10 s must wait that long for some dial, and that dial may be one that hangs. So more early restarts only move the limit along.
They were tried, for every dial in the first 5 s. Two hung handshakes were then passed in time, but a server whose handshakes take 7 s got four from each phone, and none had ended
after 10 s. Crowds are commoner than two hangs in a row, so it was not kept. It is a stated limit of promise 5, which `TestASecondHungHandshakeCostsNoMoreThanItsTenSeconds` holds.

**Tests.** `TestOneHungHandshakeDoesNotKeepAPhoneFromALiveServer`, `TestASlowHandshakeIsBegunAgainOnlyOnceAndNotAfterAnOutage`.

**Cost.** A handshake that is merely slow, just after a start or a lost link, is made twice and takes 2.5 s longer. So is one that Chromium holds back after many failures.
