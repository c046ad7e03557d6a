# C2 of 0.8.0: pictures run out of room in days

**Found by** a study of a long mission. **Fixed.**

**It showed** with default budgets: pictures stopped becoming safe on day 2 to 4, and leavers took them away.

**Cause.** Every phone had 64 MB, however much it had free, and pictures got a small part of that.

**Fix.** See [room for pictures](../room-for-pictures.md).

**Test.** The simulator's step `pictures_settle` demands that every safe picture outlives two thirds of the phones. It fails on 0.8.0's code.
