# The history among 180 open apps

## The problem

With real apps, `ridgeback-wifi` settled in about 150 s, where 0.8.0's design took 34. Old pages got about 200 kB a second of a channel that was 90% full.

## How it was measured

A scratch build logged every turn on the air, every message at the phones, and the pacer's state. Each turn's airtime was divided among the messages in it. A **point** is a hundredth of the air, with headers, acknowledgements and collisions.
The outage was cut to 60 s. Each build ran once, on seed 1, and the last two rows of the results were not traced.

**The machine was overloaded.** The drill got 6 to 10 of its 12 cores, and stood still for up to 2 s at a time. So bytes and points can be trusted, and times only roughly. No run was repeated, and none was timed in turn with another.

The pacer was tuned on a model in virtual time, `crowd_test.go` in package `flow`, which has the drill's costs for turns, slow phones and collisions.

## Where the air went

These are from after the first list, when every app is at work. The last column leaves out charts' orders, which were still sent whole in that run.

| Points | Before | After | Of which slow phones', after |
| --- | --- | --- | --- |
| Writes going up, with their posts | 4.9 | 4.9 | 2.6 |
| Receipts, the word that a write is safe, and acknowledgements | 12.9 | 6.2 | 3.1 |
| Keepers' copies and indexes | 2.0 | 2.1 | 0 |
| Copies through hubs, with their probes, dials and lists | 16.7 | Under 1 | |
| Posts coming down | 8.6 | 11.0 | 6.0 |
| Calls for doses, their answers, and echoes | 12.0 | 14.6 | 7.9 |
| Charts that forms open | 9.0 | 5.0 | 2.4 |
| Lists, and the news after each | 11.6 | 11.5 | 6.3 |
| **The apps in all,** with what is too small to list | **79, and behind** | **60** | **30** |
| Streams waiting for a turn | 167 | 27 | |

Before, the drill itself was stopped for the rest of the time, and posts and calls were late, so they shared turns. The twenty slow phones take half of everything.

**The jam kept itself going.** With 160 streams waiting, collisions add two fifths to every turn, and a round trip takes 0.8 s. Writes are then late, so phones copy them through hubs. Receipts carry more index, and forms are answered in seven parts.

## The roofline

The history and its directory are 31 MB, which is 15 s of a free channel. The apps leave two fifths of it, so that takes 37 s.

| Besides | Seconds |
| --- | --- |
| Moving 180 apps from hubs to the server, and taking the backlog, while the outage's traffic goes on | 12 to 15 |
| The first list and its news, 4 MB to fast and slow phones alike | 8 to 10 |
| Less what the history gains before there is a list, when apps take only 30 points | −10 |
| **`settled_s` with every screen open** | **About 50** |

0.8.0's 34 s showed staff nothing meanwhile. To reach it, the apps' 60 points would have to be about 30.

## What each change gained

| Cause | Change | By itself |
| --- | --- | --- |
| The word that a write is safe waited 1.5 s to share a turn. A phone copies any write that is not safe after 0.6 s. | The receipt waits for the copies and goes with that word, as [at a peak](peak-load.md). Copies go every 120 ms, not 400. | Receipts from 1,620 bytes to 330, and two turns fewer for each write. Copies through hubs fell to between 2 and 7 points until the next jam. |
| Only the answer to a ping said that the server was rebuilding, and a busy app never pings. Half of the apps asked for all their old notes. | The server says so when the phone next speaks, and again at the end. | That lane's requests left the trace. |
| **One late stamp on a chart had every answer list all its positions,** at 24 bytes each. | An order has only the stretches that do not rise. | Answers had averaged 22 kB and reached 298: 35 points. The next runs had none such, but may have had no late stamps. |
| Each chart that a form opened brought all its notes since the outage began. | Until the history is in, it brings the newest 32, as from a hub, and says that it is partial. | Entries in an answer from 3.7 kB to 1.6 |
| A phone knew the air's delay only from pings, so it took a jam for a slow server. At the median, a copy came 1.3 s after a write was safe. | Echoes time the queue. | Only a unit test shows it apart. |
| Answers to a roll call went back every 200 ms while they trickled in. | Each wait is a third longer than the time so far. | From 7 replies for each form to 2 or 3, in a jam |
| All that is waiting goes between two turns of a request, so fast phones seemed slow. | A fast phone is excused a wait for each aggregate. | In the model, from 21 and 46 such phones to none |
| One slow phone that was timed in the first crowd made each untimed outbox seem to need 150 ms. Four were asked for in a second. | First timings are bounded, an outbox's size is estimated, and history that is stuck in a queue may be passed. | **None that showed.** The last outbox was asked for at 19 s before and after. |
| The pacer took queued requests for lost ones, and kept five phones sending. | In a queue, one phone sends history. | In the model, the apps' p99 from 293 ms to 185, with 7% more history |
| A busy server read its sockets every 50 to 100 ms, and a third of the air stood idle. | The window covers those pauses. Bytes that come in a part of their airtime prove them. | In the model, from 537 kB a second to 891. The apps' p99 rose from 151 ms to 189. |

## What it came to

The machine's load differed between these, so the rows are not a fair comparison of times.

| Build | Settled, s | Idle air, s | Protected; seen, at p99, s |
| --- | --- | --- | --- |
| Before | A quarter was back at 160 | | |
| With the first changes to receipts and timings | 91% at 120 | | |
| With all but the last row, and queues judged by late answers | 98.6 | 23 | 7.0; 12.3 |
| With all | 56.1 | 1 | 9.7; 38 |
| With lists that follow a borrowed one too | 77.2 | | 6.3; 15.3 |
| The last build | **22% at 200** | 30 to 50% | |

**The last run is not explained.** The drill was at its most starved: it killed the server 5 s late, and took two minutes to read the phones' disks, which usually takes 20 s.
The first build, run just after, was also twice as slow as usual to reach its first fault. But it was not traced, so a fault of the last build is not ruled out. On an overloaded server the history still gives way to everything.

**`six-access-points` is slower,** at 6.5 and 11.8 s against 4.4 and 7.4, side by side on six cores each. It puts about 1 MB more on the air, and both of staff's p99s are a little better.
On busier cores it took 17 to 20 s against 5 and 9. There the pacer never counted the six channels, with or without the rule of one sender. The early list's part and the pacer's were not separated.

In the run of 56 s, the history had 41 to 49 points once the first list's news had passed. Writes were then safe in 0.3 s, and 0.8 s at p99, where they had taken 2.0 and 6.9.
Afterwards the allowance for pauses was limited to sites whose apps are talking, since it had a test's pictures asked for before their order was known. In the model that takes 929 kB a second to 891.

## Wrong guesses

- **That the pacer or the weights starved the history.** In the model, doubling the requests or the window gained nothing, and doubled the apps' waits. The pacer already took what was left.
- **That a chart's order was large, and then that it was not.** I packed it, traced a run in which no chart had one, and undid that. In the next run every busy chart had one. Why the runs differ was not traced.
- **That a late answer shows a queue.** It throttled the history whenever the server itself was busy. The time between a request's turns does show one.

## Left

- **The first 15 s are a jam,** and they set both of staff's p99s. The outage's 85 points go on while handshakes, subscriptions and lent lists need 4 s more, and stamping a backlog takes about seven round trips of 1.5 s.
- An order still takes 24 bytes for each position, and after a long outage a busy chart's stretch may have thousands. "Pack the order of a chart's entries" makes that 2, and changes the protocol.
- News repeats the care that posts have shown, for its stamps: 7 points. An outline would take about half of that, if blood came as posts too.
- **The outage's air is as it was.** Its [floor](senders-go-by-the-channel.md#the-roofline) is 0.72, and nothing here lowers that. The one collapse was not explained, though a drill that stands still for a second starts the same kind of jam.
- In several runs, before and after, over half of the apps lacked some record until their first list, which then set the p99 to be seen. A guess is that posts are lost in the move from a hub whose window is closed.
- An ordinary day's air is 70 to 85% full too, with the dearer receipts, and its p99s reached 6 s.
- `wired-hubs`, `small-server`, `fast-wifi`, `satellite` and the outage of 20 minutes were not run.
