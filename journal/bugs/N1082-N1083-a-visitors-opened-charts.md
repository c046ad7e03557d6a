# N1082, N1083: a visit to a chart was forgotten too soon, or never

**Found by** an independent tester (a model), on the real programs, as holes in the fix of [R4](R4-given-dose-due-around-an-outage.md).

Another ward's doctor opens a chart, leaves reach and gives a dose. It was plainly due, and its form gave no warning, in four cases (N1082).

| Between the visit and the dose | Cause | Fix |
| --- | --- | --- |
| She opened four more charts | A phone named four. | It names up to 63. With more, it stands for every chart, so the limit errs towards doubt. |
| Her app restarted | The list was in memory. | It is stored. |
| The server died | Only the server had been told. | The server sends phones its list of visitors. They store it, and in an outage pass on the newest of each of the last four terms. |
| In an outage, the hub restarted (found by a review) | Her word was in its memory. | Phones store visitors' words, and a hub passes one on though it has not heard its author. |

With no server, a phone that only looked left the chart in doubt for the rest of the outage (N1083). Its word now says how it went.

| It was last heard | The doubt lasts |
| --- | --- |
| Being shut | Not at all, as with a server |
| Being put away | 15 minutes, since its owner may be on her way to the bed |
| In use | 4 hours, and then for each order until its next dose |

**Options for the server's loss.** Putting the visitors in the list of charts in use needed no new message. But that list is up to 11 s old on an open app and a minute old in a pocket, and a closed app has none.
Telling only hubs would fail with a hub that was off. Neither was built.

**Tests.** `app/visitors_test.go`. Of its 17 cases, 16 failed before the fix, and the other guards against needless doubt.

**Cost.** A new message, `Visitors`, of about 30 bytes a visitor, and 8 KiB a second at most. A site with no visitors is sent none. With no server, a visitor's app takes 1 s longer to close.
A phone that is shut, or has been put away for 15 minutes, and is then used out of reach, now leaves no doubt in an outage. It left none with a server either, and looks like one taken home.
A phone that restarts in an outage counts those times afresh. The ordinary day is unchanged, at 0.9% in doubt.

**What is left.** A chart that is opened in a server's last second is told to nobody, and one in its last 10 s only to phones in use.
