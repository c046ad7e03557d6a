# Senders go by the channel, and what an outage's air is made of

## The problem

The relay, the senders and spreading were built apart. Run together, 180 phones at 60 writes a second filled a 20 Mbit/s channel, and colleagues' records took 88 s at p99.

Senders already kept one request in flight, and never repeated it on a live link ([R8](bugs/R8-a-full-channel-stays-full.md) has the rules that this replaced). So copies kept up. The view did not.

## Two instruments

The drill counts messages by kind, but its times mean little on a busy machine: at a load of 150 a hub called the air short while 55% of it was in use.
So `BenchmarkAnOutage` in `relay/mesh` plays the drill's workload, subscriptions and calls on the drill's model of Wi-Fi, in virtual time. It has no losses, no searches and no missed records, and every message takes 40 ms more.
Its figures below are from 68 s into an outage, with spreading under way. Its messages by kind are within about a tenth of the drill's.

    go test ./internal/core/relay/mesh -run '^$' -bench AnOutage -benchtime 1x -v

## The roofline

One phone in nine is slow. With the hub on the Wi-Fi, a turn between it and a member then costs 0.56 ms and a byte 1.2 µs, and collisions add a tenth. A cable takes a third off both.

| What must cross, each second | Turns | kB | Points of the air |
| --- | --- | --- | --- |
| 1,150 posts to readers: doses 380, notes and vital signs of opened charts 300, blood 220, other care 250. Half of each is its signature. | 140 | 155 | 29 |
| 12 doses, each with 40 phones called | 160 | 40 | 15 |
| 60 writes to the hub, and their proofs back | 90 | 30 | 10 |
| The same to two more holders | 40 | 45 | 6 |
| Subscriptions, and who has been heard | 30 | 10 | 3 |
| 24 spread copies of each write | 6 | 65 | 9 |
| **In all** | | | **72, or 48 with a cable** |

**The target of 0.40 is under this floor.** It was set from a drill whose phones opened no chart and called nobody. Posts, calls and spreading alone take 53 points, and each is a promise.

| To go lower | Would gain | Why it was not built |
| --- | --- | --- |
| Hubs sign batches, in place of authors | 10 | A stolen hub could then forge a dose. |
| No roll call for a dose | 15 | A phone that left reach a moment ago would go unnoticed. |
| Blood only while a unit is open | 4 | [A transfusion's check would wait for it.](one-relay.md) |
| A turn every 2 s | 6 | A record could then not be seen in 2 s. |

## What each change gained

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A phone's calls in one message, and answers packed as differences | Air, with a cable | 0.624 | 0.576 |
| A `Watch` has only the changes to whom it watches | The same | 0.576 | 0.570 |
| The window adapts, and everything waits for it | Seen at p99; copied at p99 on 5 Mbit/s | 31 s; 6.2 s | 4.1 s; 1.6 s |
| Four first copies while the hub is busy, and not six | kB a second to holders | 81 | 40 |
| A busy hub answers a `Watch` at the member's turn, sends word only on the phones that have changed, and stops fetching notes that it has trimmed | Air, with spreading | 0.955 | 0.843 |
| A chart's topics share one hash, and are sent as differences | Bytes of a `Watch` for 860 charts | 18,000 | 2,600 |
| A phone names the posts that its last server showed it | Posts sent twice as an outage starts, by arithmetic | 1.7 MB | 0.15 MB |

## The window

It was fixed at 64 kB, halved while air was called short, and closed while copies were late. Calls, tables and the answers to forms went round it.
The load needs 340 kB a second through it, counting turns. So one late moment left it too small for good: news overflowed into the backlog, which never had room.

| Design | What happened |
| --- | --- |
| Halve it while copies are late, and open it by the cube of the time since | 5 Mbit/s held. But a mild queue closed it for 3 s, and the view took 12 s or more to recover from a jam. |
| Call copies late after 500 ms, and not 350 | The channel stayed full below that mark, and copies took 5.9 s on 5 Mbit/s. |
| Open it only on acknowledgements within 200 ms, up to 96 kB | Good in virtual time. In the drill a hub that was short of processor never saw one, and sat at half the channel with 6,000 posts waiting. |
| **Open it on slower ones too, by a quarter as much, up to 160 kB** | Chosen. The view is back 4 to 8 s after a jam. |

Spreading was slowed sixteen times whenever the view was busy, and then got 20 kB a second of the 65 that it needs. It now only pauses, while round trips are 50 ms over their least.

## Against 0.8.0's design

`bench/targets.sh` played four scenarios side by side, on 8 cores each of a machine that ran nothing else, with seed 7341. The two builds took turns, three times each. Neither was kept, so these cannot be repeated.
Ridgeback's two had 20,000 events of history, an outage of 155 s of which the last 40 were measured, and a rebuild that was watched for 20 s. The machine's cores waited for their host's for 110 to 540 s in each run.
Each cell has the three runs in order, in seconds. A dash never came. The old build did not finish one run of `narrow-channel` in 245 s.

| Scenario | Figure | Before | After |
| --- | --- | --- | --- |
| `ridgeback-wifi` | The outage's air | 1.0, 1.0, 1.0 | 1.0, 0.85, 0.84 |
| | Copied, p99 | 50, 56, 54 | **102**, 1.5, 1.5 |
| | Seen, p99 | 62, 65, 64 | **86**, 2.7, 2.8 |
| | In the rebuild: seen; protected | 29, 46, 41; 20, 23, 22 | 72, 24, 40; 58, 7.8, 6.9 |
| | Settled | 22, 24, 23 | 67, 27, 16 |
| `wired-hubs` | The outage's air | 0.97, 1.0, 0.99 | 0.62, 0.62, 0.58 |
| | Copied, p99 | 7.8, 3.6, 3.2 | 1.4, 1.5, 0.7 |
| | Seen, p99 | 40, 42, 39 | 2.0, 2.4, 1.8 |
| | In the rebuild: seen; protected | 40, 35, 39; 4.8, 5.2, 4.2 | 16, 9.4, 13; 6.2, 5.1, 6.0 |
| | Settled | 7.0, 9.8, 7.0 | **25, 12, 26** |
| `narrow-channel` | Copied, p99 | 124, 123 | 4.3, 4.9, 3.4 |
| | Lost for good | 299, 489 | 0, 0, 0 |
| | Settled | 37, 35 | 63, 39, 49 |
| `jam` | Copies recover | -, -, - | 0, 42, 0 |
| | The view recovers | -, -, - | -, 79, 5.5 |

**One run of `ridgeback-wifi` collapsed,** and was worse than the old design. It was the new build's run with the most waiting for the host, and its ordinary day was already late. Its log was not kept, so the cause is not known.
**Rebuilds settle later in `wired-hubs` and `narrow-channel`.** The server now passes on care meanwhile, which may be why. That was not traced.

The later build also left hubs untimed for a minute after a rebuild, released a holder of many authors less often, and sent a ward's care first in a backlog. The first two spared about 75 and 20 kB a second just after a rebuild.

With no writes, an outage took 0.03 to 0.04 of the air in a local drill, from 65 s on. In virtual time, 480 phones on one channel had their copies back in 8 s, and their view not in 28.
By the costs above they need about 85 points before spreading. `outage-500` and `outage-2000` were not played.

## Wrong guesses

- That the drill's collapse came from the busy machine. It collapsed in virtual time too: the load was more than the channel.
- That a hub whose copies are prompt has air to spare. On 5 Mbit/s they were prompt only because the view gave way. The hub said so, every member topped up its copies, and those took 7 s.
- That sending a subscription in two steps cost only a round trip. The hub's first table then lacked the member's colleagues, and every member sent it all of theirs.
