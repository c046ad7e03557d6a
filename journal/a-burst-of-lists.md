# A burst of short lists is paced

## The problem

A list or a chart of up to 12 kB went at once, since pacing costs a turn. In a rebuild, all 180 apps are owed their first list at the same moment, and their news a round trip later.
That put about 2 MB in the queue, with the slow phones' part taking most of the time. Every write and post then waited 1 to 2 s for each hop.

The queue fed itself. A receipt carries the index of all that is not yet acknowledged, so receipts took 14 to 24 points, against 7 to 9. Late writes were also copied through hubs.

## How it was measured

Drills on a shared machine were short of cores, and differed more than the builds did. So a scratch test ran the real server and 180 apps on the drill's radio in simulated time, as package `budget` does.
It killed the server, gave the phones 70,000 writes that no screen shows, let them be copied, and started a blank server. Its history is tiny, and it has no late apps.

| From the first list on, seeds 1 and 2 | All at once | Paced |
| --- | --- | --- |
| Seen, the worst p99 of any 2 s | 8.4; 2.7 s | 1.6; 1.6 |
| Copied or safe, likewise | 5.8; 3.1 s | 0.9; 0.9 |
| Until 179 apps have their list and its news, to 2 s | 9; 5 s | 5; 5 |

In the first of those runs the phones had no hub, by chance, so only seed 2 is a fair pair. A further run of the old build on seed 1, with hubs, had 3.5 and 4.0 s.

## The decision

A list, news or a chart of over 2 kB is paced while the server's own messages would keep the channel busy for 46 ms, or while lists are waiting for the pacer. An ordinary day's are seldom either.
Sites with several channels or far phones are as before: the server's estimate of its queue is for one near channel.

The finished build's worst figures after the first list were 1.6 s and 1.2, on both seeds. 179 apps had their list and its news within 5 to 7 s.

One drill with 240 s of outage, on eight cores, settled in 53 s with the pacing, and another in 59 without. They differ in other changes too.
In the first, up to 47 phones passed for slow for a few seconds, since their lists were timed in a crowd. Twenty are.

## Writes that had no relay

An app that is opened as the server starts has no hub, and its handshake ends after 5 to 8 s. It posted only the writes of its last 5 s, so an earlier dose reached colleagues with their first news.
In drills, a whole ward then lacked a record that was 10 s old. That this was the cause is inferred: the records were not traced to their phones.
A phone with no hub now posts its last 10 s. A longer time would cost a site with no hubs a tenth of a second of air for each second. What it gains was not measured.

## Tried, and not kept

| Idea | What happened |
| --- | --- |
| Give the backlog a share of a crowded channel: airtime in flight up to half of what the oldest request has waited for short messages | The backlog was in at 13 s, against 14, and requests took up to 0.8 s, against 0.5. The air is full either way, so the order gains little. |
| Guarantee the history a share beside lists and charts | Not built. Their work is finite and must be done anyway, so it would only trade care for settling, and care is the tighter. A channel on which screens alone fill the air would need it. |
| Do without the snapshot, now that no list waits for it | Not built. It would save 2 s of air and 120 MB, but the server's board and its early charts come from it. |

## What is left

- **The first 6 s set both p99s.** Handshakes, subscriptions and the outage's own traffic fill the air, and a write is copied in up to 5 s. It is many small costs, of which none takes over half a second of air.
- An app that has just been opened has no hub, so its writes are on one phone until its backlog is in: 9 s in a drill with 240 s of outage.
- Until an author's backlog is in, each of its new writes is copied through a hub. That takes 25 to 35 points. In a run with no hubs the backlog was in at 9 s, and not at 13.
- A new server does not know which phones are slow, though each was told by the last. A slow author may therefore send a backlog that fast holders have.
