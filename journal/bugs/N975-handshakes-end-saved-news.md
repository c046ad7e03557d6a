# N975 and N978: a write that was saved just before an outage was not posted

**Found by** the simulator. Colleagues then lack the record until a server is back, and their apps say that they may.

**N975, fixed** (seed 41023328). A phone posts what it saved in its last 12 s with a server. One with a full disk went on shaking hands, and that counted as such time. Now only an open term does.
The test is the story `live-saved-news-outlasts-empty-handshakes`.

**N978, fixed** (seed 41026050). The 12 s ran from the server's word, and a disk that takes 3.7 s to sync tells the user that much later. The host now says when it has told the user, and the time runs from then.
The story `live-saved-news-outlasts-a-slow-disk` failed on 6 seeds of 200, and now on none. `TestASavedWriteIsNewsFromWhenItsUserIsTold` needs no seed.
A longer time for all was not tried: every outage would begin with more posts, when the air is scarcest. The fix costs a slow phone a few seconds' more writes in memory.
