# N945: a hub that turns slow jams the channel for good

**Found by** the drill `hub-turns-slow`. It was new since 0.7.0. **Fixed.**

**How it showed.** Copying never recovered, and no phone reached the replacement server.

**Cause.** [R8's first fix](R8-a-full-channel-stays-full.md) had a member stay with a hub that has stepped down, until it has another. But that hub's members are what fills the channel.
Counting messages showed 124 members staying, up to 200 dials in each 4 s, and not one handshake after the twentieth second.

| Build, one run each on a loaded machine | Not copied at 65 s | Copied at p99 | The replacement |
| --- | --- | --- | --- |
| 0.7.0 | 860 | 68 s | Rebuilt |
| With the bug | 3,655 | | No entry |
| The same, before R30's signed words | 3,484 | | Not waited for |
| The same, with no jam ever noticed | 3,693 | | Not waited for |
| Members leave at once | 208 | 59 s | Rebuilt |
| They also forget failed dials, and dial in turn | 199 | 59 s | Rebuilt |
| A dial that is answered late also stops searches | 1,153 | 44 s | Rebuilt |
| With R8's second fix too | 24 | 29 s | Rebuilt |

**Wrong guesses.** We suspected the jam logic and the signed words. The third and fourth rows clear them. Words and other news were under 25 kB in most spells of 4 s, beside hundreds of kB of posts and copies.

**Fix.** A member leaves first, and dials within 30 ms for each phone of the site. It holds nothing against the hubs that it failed to reach meanwhile, so the phones choose the same one.

**Other routes,** by drills with an outage of 110 s:

| Writes not copied at 107 s | 0.7.0 | Now |
| --- | --- | --- |
| The hub turns slow 40 s into the outage | 983 | 164 |
| Both powered hubs turn slow | 1,347 | 65, having caught up at 82 s |
| Only two phones can listen | 5,035 | 69 |

**Test.** `TestCopyingRecoversWhenTheOnlyHubTurnsSlow`. The simulator has no airtime, which is how this got past it. So `mesh/crowd_test.go` plays 180 meshes on a model of the drill's Wi-Fi, with no real time in it.
The backlog must fall below one write a phone within 90 s. Ten seeds took 29 to 53 s. A first draft demanded every write within a minute, which some seeds miss, as the next paragraph explains.

**Left.** The hub takes over 10 s to be sure, and its word waits behind its own queues, so writes wait half a minute. Its five holders hear last, and in the tests' model a few writes then wait 50 s. A slow hub that is linked to a better one does not step down, which slows the case of two.

**Cost.** A good hub that steps down by mistake leaves its members with none for up to 5 s at 180 phones, and a handshake.
