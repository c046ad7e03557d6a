# N4251. At a full site, what was recovered of a damaged page got no copies

**Found by** the project's own records, as a cost of [K7](K7-scattered-bodies-get-no-copies.md). **Fixed.**

**It showed** in a test whose phones had a hundredth of their room free. All 410 records that a rebuild had got from part of a page stayed on one phone and the server.

**Cause.** Such copies had to leave a sixteenth of each phone's room. A full site keeps only half of that free, so it never made them. The same went for records that were taken from a snapshot.

**Fix.** They were saved records, so they may take the room that is kept for repairs, as any other that is short of copies does. They still leave a quarter while phones that may bring the whole page are expected.

**Test.** `TestScatteredBodiesGetTheRoomThatAFullSiteKeepsForRepairs`, which failed before.

**Cost.** At a nearly full site, new writes stop being saved sooner, by the size of those copies.
