# N240. On short connections a sync never ended while the site wrote

**Found by** an independent tester (a model), who was trying the fix of K27. **Fixed.**

**It showed** with six phones on links that each ended after 40 to 80 kB, a backlog of 400 notes of 2 kB, and three small writes a second. After 100 s and 52 MB, 346 of the notes were not safe. On slower links they became safe, but the other phones never got them all.

**Cause.** Up to eight sections of the tail went in one message, and the last section grows with each write. So the message was another on each connection, and could not be resumed. Its useless starts spent each connection's bytes, and pushed those of real copies out of the phone's eight places.

**Fix.** A phone that has named a cut download gets each section in a message of its own. A full section is the same bytes each time, and is kept once it has come. Other phones are sent what they were before.

**Not done.** Matching a start by its sum alone would still begin again whenever the number of sections changed, or the cut fell in the last one.

**Test.** `TestASyncEndsOnShortLinksWhileTheSiteWrites`. In the tester's case the backlog is now safe in 31 to 42 s, against 12 s with no sync due, and every phone gets it.

**The rest of it.** A growing section that was by itself more than a connection carries still began again with each write. The server now remembers where each tail ended
while a phone names cut downloads, and breaks the next one there, so the pieces are the same bytes. `TestASyncEndsThoughItsGrowingSectionIsLargerThanAnyConnection`.
A first try at that test passed with no fix: the reader became a keeper of the new writes, which ended the section for it.

**Cost.** A few more messages in a sync, and one more for each connection that was cut, only after a cut in mid-download.
