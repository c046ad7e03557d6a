# N975 and N978: a write that was saved just before an outage was not posted

**Found by** the simulator. Colleagues then lack the record until a server is back, and their apps say that they may.

**N975, fixed** (seed 41023328). A phone posts what it saved in its last 12 s with a server. One with a full disk went on shaking hands, and that counted as such time. Now only an open term does.
The test is the story `live-saved-news-outlasts-empty-handshakes`.

**N978, open** (seed 41026050). The likely cause, by reading, is that the 12 s run from the server's word. A disk that takes 3.7 s to sync tells the user that much later, and the simulator demands 10 s from then.
No fix was built. `TestStoriesOfKnownBugs` has it, expected to fail.
