# N4650. After a restart, a second ward's small phone was filled with old pages

**Found by** an independent tester (a model), who was trying the fix of N4500. It was in no release.

**It showed** where a ward's only phone was too small for the history. A restart took it from 58% full to 91%. The next 200 writes were saved in the other ward alone, and were lost with it and the server.

**Cause.** A new server gave a fourth keeper to every entry whose three were in one ward, however old, and used all of a phone's room. That undid what syncs had released on purpose.

**Fix.** It does so only for the last two sync periods' entries, which is about what a running server remembers. Those copies leave a quarter of the phone's room free, and new writes go first. A running server's fourth copies could fill a phone too, and now leave a sixteenth.

**Test.** `TestARestartLeavesASmallWardRoomForNewWrites` failed before.

**Cost.** After a restart, a ward whose phones are all over three quarters full gets such entries only as its syncs see fit.

**Left.** The tester's cases with a restart or a rebuild now lose nothing. With no restart, a burst of 30,000 writes still fills a ward's one phone of 1 MB to that sixteenth, and 24 of the next 200 writes were lost with the other ward. That ward is then full, which is [N4502](N4502-a-large-ward-takes-the-shares.md). To leave a quarter there too would give no fourth copy at any site that is three quarters full.
