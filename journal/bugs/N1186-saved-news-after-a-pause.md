# N1186: a phone that wakes with no server does not post its last saved write

**Found by** the simulator, at seed 70006745. Nothing is lost.

**How it shows.** A phone's write becomes safe, and the phone is paused within seconds. It wakes over 12 s after the write, and its server has died.
A colleague whose view lacks the write is not sent it.

**Cause.** An author posts a saved write until it has had 12 s, and still has a server (`drainMesh` in `phone/peers.go`).
On waking, `served` takes the old link for a live one. In the story the write is dropped at 21.100 s, and the link closes at 21.101 s.

**What the colleague knows.** The author declares the write: in both the seed and the story, the reader's `Unposted` is that write's position.
By `unheardIn`, an app whose files do not reach that position names the author as unheard. That was read in the code, and not tried in an app.
The checker still says "false claim", since it demands a post of whatever was saved in a phone's last 10 s awake with a link.

**Age.** The seed and the story both fail at dadb352d too. The story fails on 38 seeds of 100 there, and on 37 in 0.8.0. Earlier releases were not tried.

**Fix.** A saved write is dropped only once the server has been heard after its 12 s. The checker is unchanged.

**Tests.** The story `live-saved-news-outlasts-a-pause`, and `TestASavedWriteIsNewsUntilItsServerIsKnownToHaveLivedLongEnough`. The story failed on 37 seeds of 100 before the fix, and on none after.
