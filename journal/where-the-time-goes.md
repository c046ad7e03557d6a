# Where the time goes

## The question

`ridgeback-wifi` had never been played with its whole outage of 20 minutes on this design, and a shared machine cannot time it.
On 32 cores with no other work: how long does each phase of the rebuild take, what are the server, the air and the phones doing meanwhile, and why are the last phones last?

## How it was measured

The scenario is at full size and unchanged: 180 open apps, 1.2 million events, 72,000 writes of backlog, 20 Mbit/s, and a server on 2 cores.
It ran on a virtual machine of 32 AMD EPYC cores, two drills at a time on 16 cores each. The host took 2 to 19% of those cores' time.

The tables come from the report's `rebuilds[].time`, which [package phases](../internal/harness/drill/phases/doc.go) describes. A scratch build also logged each turn on the air and each message.
A **point** is a hundredth of the air. The phones share the drill's cores, so their time at work includes waiting for one. Their disks take no time in a drill.

## The limit

One fast sender moves 2.27 MB a second. One kB to every phone takes 0.15 s, of which the twenty slow phones take over half. The sizes are measured.

| What must cross the air | Seconds of air | Care waits for it |
| --- | --- | --- |
| 180 handshakes, subscriptions, and lists of what is carried | 1.8 | Yes |
| The tail, and the backlog of 2.2 MB with its index | 1.6 | Yes |
| A list's changes, 11 kB, and an outline, 17 kB, to each phone | 4.2 | Yes |
| The ward's care, 145 kB, to each of the 16 apps that have just been opened | 2.4 | Yes |
| The history and its directory, 29 MB | 12.8 | |
| **With nobody writing:** care; settled | **10; 23** | |
| **In the 45 points that 60 writes a second leave:** care; settled | **22; 51** | |

The other 55 points are measured too: posts 14, writes with their receipts and copies 13, calls for doses and echoes 11, lists and news 10, and opened charts 7.
So the targets of 10 and 23 s are the limit of a site where nobody writes. The server needs about 60 CPU seconds, which is 30 s on its cores, and can overlap the air.

## The first table

**It took 644 s, against a limit of 51, and ended only because the scenario's writes stop at 600.** Care was ready at 601 s, against 22. This is `9b3fbae7` with the new report, on seed 60913.
The unchanged build, on seed 77123, took 676 and 598 s. Neither lost, doubled or reordered a record.

The last five columns are from the server's start until nine tenths of the phones had finished.

| Phase | Half, s | 90% | Last | Server: cores of 2; its loop | Its disk is syncing | Air in use; by slow phones | Phones: at work; on the air | Queued for the air; nothing on its way |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Connected | 4.4 | 6.5 | 8.6 | 0.37; 0.16 | 25% | 88%; 34% | 5%; 0.5% | 74%; 26% |
| First list | 19 | 21 | 108 | 0.54; 0.20 | 28% | 91%; 37% | 11%; 0.5% | 52%; 47% |
| Backlog safe | 32 | 34 | 50 | 0.60; 0.21 | 35% | 88%; 37% | 24%; 0.5% | 46%; 54% |
| Screen first right | 59 | 219 | 313 | 0.74; 0.19 | 57% | 95%; 43% | 10%; 0.5% | 28%; 71% |
| Screen stays right | 586 | 598 | 601 | 1.05; 0.19 | 59% | 95%; 45% | 21%; 0.5% | 37%; 62% |
| Its pages given, of 123 | 618 | 640 | 644 | 1.02; 0.19 | 55% | 95%; 47% | 20%; 0.5% | 35%; 64% |
| Synced | None by 645 | | | | | | | |

| One request, s | Typical | Slowest 1% |
| --- | --- | --- |
| A write is stamped | 1.1 | 9.2 |
| It is copied or safe | 1.1 | 5.0 |
| A record of care is on its whole ward's screens | 1.7 | 8.4 |

**Everything waits for the air.** The server is half idle. A phone with nothing on its way is waiting for the server's pacer to give it a turn, or needs nothing.
From 20 to 240 s, news and batches of charts took 32 points, whole lists 6, the apps' ordinary traffic 55, and the history and its directory 2.

| Phase | Why the last were last |
| --- | --- |
| Connected | They waited for others: their packets were queued for 70 to 80% of the time. Two of the five are slow. |
| First list | Two slow phones. A list of over 12 kB is paced, and slow phones' transfers wait for all the fast ones'. |
| Backlog safe | Fast phones, with no more bytes than the rest. The cause was not traced. |
| Screen first right | All five are slow, and had been sent 0.8 MB each. That is more work, on a slower machine. |
| Screen stays right | No phone in particular. Most were fetching charts until the writes stopped. |
| Pages given | They were asked last. Old pages have the least weight on the air, and got almost none until 600 s. |

## The first gap: early lists gave each ward the others' patients

In the first table's run the server sent 37 MB of news and 26 MB of charts in 220 s. The unchanged build sent 144 MB of charts in all. Phones that had been shown all their ward's care as posts should have needed almost none.

[A list that follows the dead server's](a-list-that-follows-the-last.md) named a patient for every author's ward if they had been registered or discharged since. One write in ten is from another ward, and in 20 minutes about 220 patients leave and as many come.
So over 128 charts differed from each ward's outline, and every phone took the ward's whole care, 190 kB. It then fetched the other wards' long stays, and again as each old page came. With a 45 s outage there are eight such patients, which is why nobody saw it.

| Option | Why, or why not |
| --- | --- |
| Fold each discharged chart, as an ordinary list does | Exact. But it needs the chart's entries in memory, or its old pages decoded, at each list. |
| Count only authors who wrote after the discharge, by the clock | A clock can be minutes slow with no sign of that. |
| **Count none if the discharge is last by every clock, and nobody had seen it** | Chosen. It keeps a few numbers for each chart. A test compares it with a fold on drawn stories with wrong clocks, and fails without its test of times, of doubted clocks or of edges. |

A new patient's authors count only if no arrival names a ward that has phones. Each row below is one run with the whole outage, on seed 60913, and has the rows above it.

| Build | Care in the first news, to a phone that had the posts | Settled, s | Care ready, s |
| --- | --- | --- | --- |
| Before | 190 kB | 644 | 601 |
| The rule, with any late write that had no mark of an outage taken for a slow clock's | 45 kB | 14% at 190 | |
| That only if its author had heard from the stamping server | 5 to 20 kB | 173 | 146 |
| A doubtful clock adds only its own ward | Not run by itself | | |

The second row failed because phones take seconds to miss a server. Their writes of those seconds were on half of the charts.
The last is for the two charts that were still listed for other wards in a later run, one of them with 1,066 entries. Each had a record whose time was in doubt, probably from an app that had just been opened.

## The second gap: a slow phone as the hub

Seed 77123 was slower than others, and nobody knew why. In both of its runs here the outage's first minute collapsed, and in one a slow phone's own turns took half of the air until 20 s into the rebuild. That run's first list came at 140 s.

The first server published its list of hubs before it had timed anybody, and on that site the best-ranked phone was slow. All 180 dialled it. In that jam fast phones were timed at 0.2 to 1.4 s, in place of 0.01, and passed for slow.
The drill then skipped time, and the server went on timing hubs with the radio's limits lifted, which the drill's doc says that it does not. A slow phone's second try took 0.4 ms.

A large site's list now waits until its first phone is known to be fast, and no hub is timed in a skip. The two were not run apart.

| The outage's first minute, on seed 77123 | Before, twice | After |
| --- | --- | --- |
| Air in use | 97 to 100% | 80 to 92% |
| Posts from hubs in 10 s, after the first 10 | 0.1 to 0.5 MB | 1.8 to 2.6 MB |

Every site waited at first, and two stories of the simulator failed: one kills its server within a second of the start. A small site's handshakes are soon over, so it no longer waits.

## Old and new in turn

The outage was cut to 240 s so that three runs of each would fit. They are on seed 40417, which nothing was tuned to, two drills at a time, and each was taken to its verdict with nothing lost.
The old build is that of the first table. The new one is `7da1a128`, which also has [a quicker board](the-board-in-a-rebuild.md), and no longer vouches for a new patient before the directory has come.

| Seconds | Old | New |
| --- | --- | --- |
| Settled | 189, 186, 205 | 79, 84, 78 |
| Care ready | 153, 152, 155 | 61, 77, 100 |
| The server's board | 155, 149, 177 | 66, 77, 118 |
| The backlog is safe | 129, 113, 61 | 35, 38, 37 |
| **Nine tenths of the screens are first right** | 40, 31, 29 | **53, 56, 50** |
| Seen, p99 | 11, 9.9, 11 | 10, 11, 9.8 |
| Copied or safe, p99 | 8.4, 6.5, 6.8 | 6.1, 7.0, 6.3 |
| **Seen in the outage, p99** | 3.8, 30, 3.0 | **36, 13, 15** |
| The server's CPU | 160, 204, 171 | 66, 79, 81 |

One run without the quicker board settled in 86 s, so that gain is the lists'. Screens are first right later since they wait for the directory: a run before that change had nine tenths at 27 s, on another seed.
**The outage's p99 is not explained.** It was 3.6 s in the run without the quicker board. The late runs had less of the air in use, 65 to 84% against 94 to 97, as when the drill is short of cores. A fault of the new build is not ruled out.

## The second table

**It took 146 and 149 s, against a limit of 51.** Care was ready at 118 and 128 s. Its limit is now 30, since it also waits for 8 MB of directory and pages.
This is `6e7d4705` with the whole outage, on seed 40417, alone on the 32 cores. The first table's seed was another, so the pairs above are the fair comparison. Neither run lost, doubled or reordered a record.
Times are of both runs, and shares are of the first. The second logged each message.

| Phase | Half, s | 90% | Last | Server: cores of 2; its loop | Its disk is syncing | Air in use; by slow phones | Phones: at work; on the air | Queued for the air; nothing on its way |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Connected | 3.7, 4.9 | 6.5, 7.0 | 7.1, 8.0 | 0.41; 0.18 | 28% | 99%; 39% | 2%; 0.5% | 84%; 16% |
| Backlog safe | 21, 29 | 22, 48 | 33, 49 | 0.49; 0.19 | 31% | 99%; 38% | 3%; 0.6% | 52%; 48% |
| First list | 22, 28 | 27, 48 | 38, 63 | 0.54; 0.19 | 37% | 99%; 37% | 4%; 0.5% | 46%; 54% |
| Screen first right | 87, 103 | 99, 107 | 102, 110 | 0.72; 0.17 | 51% | 92%; 43% | 17%; 0.5% | 39%; 60% |
| Screen stays right | 101, 126 | 117, 127 | 139, 145 | 0.86; 0.17 | 53% | 91%; 42% | 18%; 0.5% | 40%; 60% |
| Its pages given | 120, 123 | 143, 146 | 145, 148 | 0.88; 0.18 | 56% | 92%; 41% | 17%; 0.5% | 37%; 62% |
| Synced | Not half by 300 | | | 1.25; 0.20 | 61% | 96%; 46% | 11%; 0.5% | 45%; 55% |

| One request, s | Typical | Slowest 1% |
| --- | --- | --- |
| A write is stamped | 0.8, 0.8 | 14, 18 |
| It is copied or safe | 0.9, 0.8 | 7.2, 7.6 |
| A record of care is on its whole ward's screens | 1.5, 1.5 | 39, 46 |

| Phase | Why the last were last, in the first run |
| --- | --- |
| Connected | They waited for others, with packets queued for 80% of the time. |
| Backlog safe | Four of the five are fast, and had no more bytes than the rest. They finished together. |
| First list | All five are slow. |
| Screen first right | There is hardly a tail. Every ward waited for the directory, and then for its next list. |
| Screen stays right | Four slow phones were over 3 s behind with posts. One fast phone had a chart that a list did not vouch for. |
| Pages given | They were asked last. |

## What stands in the way

The site settles in nearly three times its limit. The air is 92% in use and the server's cores under half, so only fewer bytes and turns can help. These are from the second run's log, up to 140 s.

| What | The measurement | What it would take |
| --- | --- | --- |
| **Slow phones** | One phone in nine takes 46% of the airtime. Their posts, lists, news and charts are each as long as a fast phone's. | A multicast of each ward's care, or less for a slow phone. Both change the protocol. |
| **Opened charts bring again what posts have shown** | 12 MB and 17 s of air, which is 12 points, and more than the whole history's 13 s. A first answer has about 100 entries, mostly care that the phone has without its stamps. | Stamps without bodies, which is a new message. |
| **Lists and news** | 21 MB and 25 s of air, against 6.6 s in the limit for the first of each. The rest is a round every 8 s for as long as the rebuild lasts. | The same message would halve the news. |
| **The directory waits behind them** | From 30 to 90 s the directory and old pages had 5 points at most, and by 70 s nine tenths of the phones waited only for that. From 100 s they had 17 to 26. | A greater weight. It gained nothing with a short outage, and was not tried with the whole one. It would help most phones, and hardly the last. |
| **The first 20 s** | Traffic between phones takes 33 to 40 points, as writes wait behind their backlogs and are copied. Packets are queued for 84% of the first 6 s. | Not found. Passing the queue did not help. |
| **The drill's own cores** | In the first run the apps were at work for 30 to 70% of the time in seven spells of 5 s, and the air then fell as low as 47%. | More cores, or a cheaper fold of a list's charts, which real phones would gain from too. |

The rebuild's end is not the site's. The air then stays full, and not half of the phones had ended a sync by 300 s.
In a run with 240 s of outage, receipts rose from 4 points to 11 and shares got 2 to 7. The new server also changed its hubs twice on timings that it took in that crowd, which cost 340 handshakes and put 81 phones behind.
**`care_ready_s` does not see this,** since the drill stops looking once the board and the history are back.

The slowest 1% of records to be seen were written in the first 30 s. Later ones took 4 to 7 s at p99. Which phones lacked them was not traced, nor was where the server's 1 GiB goes.

## Tried, and not kept

Each is one run beside another drill, or on a host that took up to a fifth of the cores' time. So these show no gain, and do not prove that there is none.

| Idea | What happened |
| --- | --- |
| Let up to eight urgent requests pass those that are stuck behind the apps' messages. The tail took from 3 to 11 s, at one request in each round of the air. | After 240 s of outage, half had their first list at 17.8 s, against 14.4. |
| Keep a rebuild's cheaper receipts until the syncs after it have drained | Receipts fell from 10 points to 4. But phones then take the wait for a slow server, and their probes and copies took 10 to 14. |
| Send lists and news of up to 24 kB unpaced, so that an outline needs no turn | Fast phones had their outlines in 12 s, against 17. Then 127 phones were behind with posts, copies through hubs took 25 points, and slow phones' outlines still took 40 s. |
| While new patients wait for the directory, give it twice the weight of lists and news | After 240 s of outage, screens were back at 58 s against 61, and the site settled at 81 against 79. Until 30 s no paced bytes move at all, whatever their weight. |

## Wrong guesses

- **That charts' orders were large after a long outage.** No answer had one.
- **That the snapshot's coming early made new patients' charts unready.** It was another change, merged meanwhile: a list no longer vouches for them until the directory shows whether they have a past. That is right, and puts the directory in care's way.
- **That two drills fit in 32 cores.** With the whole outage each has a heap of 20 GB, and its apps fill 16 cores for 5 to 20 s as they take their first lists. The air is then a third idle.

## The next question

What does each kind of message cost in airtime, over the whole outage at full size, and what does each change to the protocol gain by itself?
One such run takes a quarter of an hour on quiet cores. So the builds that are to be compared run side by side, each on a machine of its own. [The answer](sparing-the-air.md) has the newer tables.
