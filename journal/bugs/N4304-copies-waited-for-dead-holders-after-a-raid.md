# N4304: after a raid, survivors' writes waited for dead holders for over a minute

**Found by** the drill `raid-in-the-dark`, where 31 to 46 writes stayed uncopied for a minute after the raid. Time is skipped there, so it was shown again on the model of the channel. It is a cause of L4.

**How it showed.** A raid took four wards of six and the first hub, with no server. At 60 writes a second, about half of the survivors' writes were still on one or two phones 50 s later. A second blow would have taken them.

**Cause.** There were three.

- A destroyed phone closes no link, so the surviving hub still had 122 dead members. Its crew is the best of each ward, and it found out about four of those at a time, in 2 to 6 s each.
- With both its hubs dead, a phone cannot tell that from a silent channel. It gave each dial 5 s, and most of the list was dead too.
- A hub whose own hubs were dead did not count its holders' answers as a sign that the channel was fine.

**Fix.** Once two holders have fallen silent, members that have been heard since go ahead of the rest (`mesh/crew.go`). A dial gets 2 s in that case, and a holder's answer counts.

**Test.** `TestCopyingRecoversSoonAfterARaidThatTakesMostWards`, at 20 writes a second. Times are the longest that any write waited.

| Hubs lost | Before | The crew | And the holder's answer | And the dials |
| --- | --- | --- | --- | --- |
| None | 3.2 s | 2.5 | 2.5 | 2.5 |
| One | Over 23, and still growing | 13.4 | 8.1 | 8.1 |
| Both | 12.3 | 12.3 | 12.2 | 6.5 |

At 60 writes a second with one hub lost, copies took over 52 s at p99 before. They now take 8.8 s, and 1.1 s from ten seconds after the raid.

**Cost.** None was found. A jam and a narrow channel gave the same figures with either wait for a dial.

**A wrong first draft** preferred those members even when they were all of one ward. The other wards' dead phones were then tried one at a time, and spreading waited for that. An existing story caught it.

**Left.** Where only one ward survives, the dead are still found a crew at a time. A hub that has had no answer at all waits 6.5 s before it changes its crew, since on a jammed channel a change is no cure.
