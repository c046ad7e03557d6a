# A write's `seen` left out the latest entries, on a phone with an age limit

**Found by** the simulator, once it demanded that a write names what its phone holds: 6 of 5,000 schedules, such as seeds 50000076 and 50000437.

**It showed** as a write that did not name an entry of its chart which the phone had held for several syncs. A triage or a discharge would then have replaced nothing.

**Cause.** A write names one stretch of each term. Older entries of its chart were looked for only before that stretch, since what follows it was taken for scraps that the next sync joins. No sync does if the bodies between are too old for the phone. Slices were never looked in.

**Fix.** The search also takes in slices, and whatever the phone had when its last sync ended.

**Test.** The stories `seen-beyond-dropped-bodies`, `seen-in-an-old-slice` and `seen-before-a-page-with-a-photo`. In the last, the search and the write disagreed on which stretch was named.

**What was not done.** To search every scrap would be simpler. But a keeper's dose would then claim to know of one that had arrived a moment before, and raise no alert.

**Cost.** A command-line phone with a scope opens each of its slices once in a boot. Between a restart and its first sync, a phone still names only what lies before the stretch.
