# N977: a chart lacked a cloned phone's unsent write, unmarked

**Found by** the simulator, at seed 41026784. **Open, and the cause is unconfirmed.**

**It shows** in a new server's first three seconds, when a phone has been cloned, both devices have written, and one is wiped. The site says `gaps`, and a chart says that it lacks nothing else.

**A guess.** The server has heard one device and takes that for the phone, as promise 4 allows until it has heard both. The simulator may stop allowing for that once one is wiped. Its judge was not changed.

**Test.** `TestStoriesOfKnownBugs`, expected to fail. The story fails on 2 seeds of 40.
