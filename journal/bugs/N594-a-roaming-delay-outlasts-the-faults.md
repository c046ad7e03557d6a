# N594. The simulator timed the live view with a fault still on

**Found by** the soak, at seed 3247238. The fault was in the simulator.

**It showed** as a write that a colleague had not been shown after 2 s.

**Cause.** `views_settle` ends every fault before it times a write, but nothing ended the delay that `phone_roams` adds. Every message between phones took up to 0.7 s.
The hub's holders answered slowly, and so it held posts back to let copies through, as it is meant to. On links that slow, a real site can miss the 2 s too.

**Later undone:** the fault was the hub's. See R19.

**Fix.** `views_settle` ends that delay before the timed writes. The limit is still 2 s, and apps must still come to hear each other while the delay is on.

**Test.** The story `live-seen-after-phones-roam`.
