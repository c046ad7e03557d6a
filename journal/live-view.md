# Showing colleagues' records with no server

With the server dead, one nurse gave morphine and recorded an allergy to cefazolin. A second nurse's open app showed neither, and let her give both. Hubs
passed writes to six holders and to nobody else. [The manual](../docs/internals/promises.md#12-seen-with-no-server) has the design that came of this.

## What travels

A stretch has one signature for many writes, so a hub cannot take one ward's doses out of it and leave them signed. Sending whole stretches to everyone would
take 60 writes a second to 180 phones, at about 1.2 µs a byte: several channels. So the author signs each write a second time, alone. That costs it 64 bytes and one more upload,
which shares a turn on the air with its offer. A signature is nearly half of what a subscriber receives, and nothing compresses it.

Three ways of catching up were weighed, and only the last was built.

| Way | Why not, or why |
| --- | --- |
| A cursor in the hub's log | It means nothing at another hub, or after a restart. |
| Ranges of ids | A subscriber has one write in fourteen, so its ranges are all holes. A hub could say which holes are not its business, but a wrong word would then follow it to every later hub. |
| A digest of each topic | It keeps no state, and works in both directions. One exchange serves a late app, a new hub, a restarted hub and two groups. It costs 1.3 to 2 kB for a ward of 90 patients. |

Subscribers name charts, and authors do not name wards. `phone run` has no fold, and an author may be wrong about where a patient is.

Hubs keep posts only in memory, so a stolen hub's disk tells no more than it did. The price is that a post can be lost from view if its author, every hub and every app that had it
all restart or leave. That author then counts as unheard, so no dose is plainly due on a wrong chart.

## Who may have given a dose

"The hub heard her 5 s ago" turned out to be too little, in five ways.

| Hole | Rule |
| --- | --- |
| Her word arrives, and her posts are still in a queue. | Word of who was heard goes only behind all that is waiting. |
| A frozen app reads an old batch, and takes it for new. | Ages count from an echo of the reader's own clock. |
| She gave the dose 2 s before the server died. It was saved, left her outbox, and was in nobody's next sync. | She posts what was saved in the last 12 s. |
| The reader's app was closed for the hour before that. | She names the last position that she does not post, and the reader checks that its charts reach it. A time would not do, since clocks that are a few seconds out are not corrected. |
| A hub drops her posts while she is revoked, and the revocation is dismissed. | A dropped post marks its topics as cut. The simulator's checker first had an excuse for this; it has none now. |

## Airtime

Real-time drills were useless for tuning on a machine with a load of 200. So 180 real hosts were run on the drill's radio under `testing/synctest`, where a minute
of outage gives much the same figures at any load. Figures in this section are from that, with 60 writes a second. Copying alone takes 0.22 to 0.30 of the air.

| Change; each adds to the one above | kB/s from hubs | Share of the air |
| --- | --- | --- |
| Batches every 1.2 s, deflated against the link's last 8 KiB | 156 to 207 | 0.72 to 0.79 |
| 1.5 s; 32 KiB; hearings compressed too; only a hub with many members stands by (made together) | 111 to 144 | 0.53 to 0.63 |
| Signatures apart from the text | 93 to 119 | 0.49 to 0.62 |
| zstd in place of deflate | 101 to 131 | 0.49 to 0.60 |
| The drill's phones keep one chart open | | 0.47 to 0.53 |
| A batch shares the turn of a copy's reply | | 0.45 to 0.52 |

Deflate with a dictionary that can be reset was a tenth smaller (commit 99caf4c1), but it is a second library, and put the app 48 kB over its limit.

The fifth row is a change of load, and no gain. At first each of the drill's phones opened another chart whenever its ward's list changed, about every 20 s, and fetched its 32 notes.
`tent-is-hit` then took 0.67 of the air. Staff who turn charts that often, at that rate of writing, would still pass 0.6.

Sending every triage to every phone mended a patient whose return was only a triage. By arithmetic it cost three points, and it would have pushed arrivals out of their topic within the hour.
Triages now go to their author's ward, and an app stays subscribed to patients who have just left.

## The two rushes

Promise 11 matters more than this one, and the first version harmed it whenever all phones acted at once. These are p99s over the ten seconds in which it happens.

| | Copied, as the server dies | Copied, as the hub is destroyed | Seen, in each |
| --- | --- | --- | --- |
| No live view | 2.1 s | 1.5 s | |
| Subscribing at once | 5.0 | | 15 s |
| Subscribing 4 to 7 s later | 3.0 to 3.4 | 4.2 | 20 to 24; 13 |
| Changing hubs over 5 s; one flag in place of a list of finished topics | 3.1 to 3.4 | 1.5 to 2.1 | 27; 19 to 21 |
| An open app with nothing to copy also dials after the rush | 2.3 to 2.6 | | 19 to 25 |

I blamed the subscriptions for the third row's first figure, and waited longer, to no effect. It was the handshakes. In one run of three, the ten seconds after the hub's loss still had a p99 of 4.0 s.
In one, some record of each rush had not reached every phone when the run ended. My guess is a patient whose discharge overtook the backlog, so that the phones had dropped that chart; I did not confirm it.

## In the drill

With batches every 1.5 s, three seeds of `tent-is-hit` were run three times each on a quiet machine. They missed: seen at p99 in 2.05 to 2.39 s, on 0.53 to 0.56 of the air.
The slow records were all in the first seconds of the measured stretch. Skipped time ends there, and every phone's timers are overdue together. Phones now spread out reports that are overdue,
and batches go every 1.3 s.

| One run each, on three busy cores | Seen, p99 | Copied, p99 | Share of the air |
| --- | --- | --- | --- |
| 1.3 s, and overdue renewals spread out; seed 1 | 2,038 ms | 1,237 | 0.58 |
| Overdue reports to hubs spread out too; seed 1 | 1,713 | 867 | 0.58 |
| With the next section's changes; seed 31 | 1,637 | 826 | 0.57 |

That spreading matters far more in a drill than in the field, where phones seldom all stand still together.

Seed 11 was also run with the live view off. Its rebuild settled in 25.1 to 25.6 s, against 25.7 to 26.1 with it. Phones that have not yet found the new server go on posting meanwhile, which may be why.

## A rebuild that did not start

In the second run of that table, the machine was overloaded and the drill stood still for 40 s as the server started. The server then got nothing for 100 s, while some 40 MB more than usual crossed the air each way.
I did not reproduce that, so the cause is not proved. Reading the code gave three ways in which the live view could keep the channel full, and all three were closed:

- A digest's oldest mark covered over a thousand posts, and one difference in it sent them all again at each change of hub. Marks now cover 64 at most.
- Each hub had the whole budget, so two could fill the air. They now share it.
- A server whose answers were late counted as gone, and its phones subscribed again. They now stay quiet while it is new or rebuilding.

Hubs also hold their batches while phones dial a server that has come. The next run stood still for 23 s, and settled in 24.0 s.

## What use found

A model that used the app as a nurse would got a dose to read as plainly due, wrongly, in three ways.

| Way | Now |
| --- | --- |
| The patient had passed through a ward whose phone was unheard. | Every ward since the last server counts. |
| The app was closed while another ward's phone saved a dose. | The hub names the last unposted position of all the phones that it has heard. |
| The server came back while the phone that gave it was still unheard. | The app doubts each dose that could have been given before the return: [N580](bugs/N580.md). |

## What the simulator found

Every simulated app subscribes, turns its charts every 20 s, and is held each second to its word on whom it has heard. All three faults that drawn stories found left hubs apart that should have been joined:

- A hub kept its first uplink for as long as that answered, so two pairs of hubs never met. A hub now always goes to the best.
- Two hubs that subscribe at each other drop one link. The one that had no subscriber left then stopped being a hub, the other subscribed again, and so on for ever.
- A phone that briefly had a server forgot its uplink, and then ignored that hub's half of the exchange. It now says that it has left.

## Not done

- Nothing but a server gives a closed app the saved records that it missed. Phones hold those under the server's seal, so they could.
- The dose form could have the hub ask the ward's phones there and then, which would close the 25 s in which a phone that has left still counts as heard.
- A reader notices a silent hub only at its next renewal or write.
