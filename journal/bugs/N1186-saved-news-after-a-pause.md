# N1186: a phone that wakes with no server does not post its last saved write

**Found by** the simulator, at seed 70006745. **Open.** Nothing is lost.

**How it shows.** A phone's write becomes safe, and the phone is paused within seconds. It wakes over 12 s after the write, and its server has died.
A colleague whose view lacks the write is not sent it.

**Cause.** An author posts a saved write until it has had 12 s, and still has a server (`drainMesh` in `phone/peers.go`).
On waking, `served` takes the old link for a live one. In the story the write is dropped at 21.100 s, and the link closes at 21.101 s.

**What the colleague knows.** The author declares the write: in both the seed and the story, the reader's `Unposted` is that write's position.
By `unheardIn`, an app whose files do not reach that position names the author as unheard. That was read in the code, and not tried in an app.
The checker still says "false claim", since it demands a post of whatever was saved in a phone's last 10 s awake with a link.

**Not known.** Whether the product or the checker should change. In the story the server lives for 14 s after the write is safe, which is longer than the product means to cover, but the author cannot know that.
Two stories in which the server dies as the pause begins failed on 0 seeds of 40 each. Nor is it known why the story needs its `phone_forges` and `retention` lines: without any one of them it fails on 0 seeds of 20.

**Age.** The seed and the story both fail at dadb352d too. The story fails on 38 seeds of 100 there, and on 37 now. Earlier releases were not tried.

**Test.** The story `known/N1186`, which is expected to fail.

**Left to try.** No fix was attempted before the release. Drop a saved write only once the server has been heard from after its 12 s.
