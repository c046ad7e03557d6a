# Sparing the air: where the time goes now

**`ridgeback-wifi` settles in 88, 100 and 227 s, against a limit of 42.** The build before these changes took 213, 614 and 611 on the same machine and seed. The aims were 60 s to settle, 24 for care, 2 to be seen in an outage and 3 in a rebuild. **None is met.**

## Old and new

Each is at full size with the whole outage, on seed 73019, which nothing was tuned to. Old and new ran side by side, each on 16 cores of one virtual machine, and always on the same 16. No run lost, doubled or reordered a record.
The old build is `73014b54`, and the new one `7671136e`. 0.8.0's design under this drill was not kept, so it could not be run.

| Seconds | Old | New |
| --- | --- | --- |
| Screens are right for 10 s, if they may be 8 s behind | 127, 242, 325 | 50, 61, 208 |
| They stay right, within 3 s: `care_ready_s` | never, 601, 602 | never, 119, never |
| The server's board | 150, 220, 319 | 173, 135, 204 |
| The backlog is safe | 107, 129, 155 | 51, 58, 127 |
| Settled | 213, 614, 611 | 88, 100, 227 |
| The outage's writes are in every ward | never, never, never | never, never, never |
| A colleague's record is seen, p99 | 39, 63, 18 | 11, 32, 59 |
| A write is copied or safe, p99 | 9.7, 8.2, 7.0 | 5.9, 6.3, 6.8 |
| The server's memory, MiB | 996, 1,092, 1,105 | 944, 846, 1,001 |
| Before the server dies: seen, p99 | 2.8, 1.8, 3.6 | 1.8, 2.1, 1.7 |
| In the outage: seen, p99 | 39, 58, 53 | 2.7, 3.5, 6.0 |
| In the outage: copied, p99 | 2.8, 2.8, 2.2 | 1.8, 1.7, 1.8 |
| In the outage: the air in use | 0.90, 0.82, 0.81 | 0.87, 0.90, 0.85 |

*Never* is not within the 240 s that were watched, or the rebuild if that was longer. The old runs of over 600 s ended only because the scenario's writes stop then. The old build took 133 to 149 s on other seeds and machines, so the gain there would be less.
**The third new run is far worse than the others, and is not explained.** From 25 to 60 s its air was two fifths idle, while the server used more CPU and the apps were at work for up to half of the time. Slow phones' first lists then came after 100 s. Both builds got slower with each run, so the machine may have.
On seed 40417, which was tuned to, two builds just before the new one settled in 89 and 83 s, and one had care ready at 57.

**The two builds' screens were not judged quite alike.** The old drill read all 180 phones' charts in one look, which stalled the apps and could cause the lapse that it reported. The new one reads eight at a look.
A second reader found that two phones which had failed together could then each pass. That was closed after these runs.

**`care_ready_s` is decided after the rebuild.** The watch lasts until the server's board has come. Meanwhile syncs and other wards' summaries fill the air, and any two phones that fall 3 s behind restart the count.

## The limit

The bulk is 23 s of air, [as counted before](where-the-time-goes.md#the-limit), and care waits for 10 of them. Steady traffic leaves the rest of each second.

| Steady traffic | Points | Care, s | Settled, s |
| --- | --- | --- | --- |
| As it was | 55 | 22 | 51 |
| **As measured now, from 60 to 85 s** | **45** | **18** | **42** |
| If no chart were opened for a dose, and lists took half as much | 34 | 15 | 35 |

A point is a hundredth of the air. A limit of 30 s assumes the last row, and a bulk of 20 s. The drill's apps do open a chart for each dose, so 42 stands.

## The phases

Times are of each new run, and a dash never came. The last five columns are of the first, until nine tenths of the phones had finished.

| Phase | Half, s | 90% | Last | Server: cores of 2; its loop | Its disk is syncing | Air in use; by slow phones | Phones: at work; on the air | Queued for the air |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Connected | 4.9, 4.2, 4.5 | 7.1, 6.1, 7.3 | 7.7, 7.7, 8.5 | 0.48; 0.23 | 38% | 95%; 36% | 11%; 0.5% | 73% |
| Backlog safe | 47, 34, 43 | 50, 54, 126 | 51, 58, 127 | 0.72; 0.26 | 47% | 87%; 40% | 16%; 0.5% | 28% |
| First list | 27, 34, 46 | 42, 43, 102 | 46, 55, 120 | 0.72; 0.27 | 45% | 85%; 37% | 17%; 0.5% | 31% |
| Screen first right | 33, 39, 64 | 44, 49, 130 | 53, 61, 209 | 0.73; 0.26 | 46% | 85%; 38% | 17%; 0.5% | 30% |
| Screen stays right | 184, 39, 95 | 219, 50, - | -, 120, - | 1.45; 0.24 | 51% | 86%; 40% | 24%; 0.5% | 29% |
| Its pages given | 67, 84, 206 | 82, 98, 225 | 83, 99, 226 | 1.08; 0.23 | 57% | 88%; 36% | 12%; 0.5% | 21% |
| Synced | -, -, - | -, -, - | -, -, - | 1.47; 0.24 | 51% | 86%; 41% | 25%; 0.5% | 29% |

| One request, s | Typical | Slowest 1% |
| --- | --- | --- |
| A write is stamped | 0.5, 0.7, 0.6 | 15, 16, 17 |
| It is copied or safe | 1.5, 0.9, 0.6 | 5.9, 6.3, 6.8 |
| A record of care is on its whole ward's screens | 2.1, 1.6, 1.6 | 11, 32, 59 |

The last to connect were fast phones that waited for others. The last with a list, and with a right screen, were nearly all slow ones, which the pacer serves last. The last backlogs and pages were fast phones', and nothing set them apart.

## The air, by kind

These are points, in the first new run. Writes has receipts, keepers' copies and any backlog that its author sends. Forms has calls and echoes. Other is mostly handshakes.

| Until, s | Posts | Writes | Forms | Lists, news | Charts | Carried backlog | History | Between phones | Other | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 12 | 5 | 1 | 1 | 1 | 4 | 0 | 33 | 24 | 82 |
| 10 | 30 | 6 | 10 | 1 | 6 | 3 | 1 | 27 | 8 | 92 |
| 15 | 34 | 12 | 2 | 0 | 9 | 15 | 3 | 26 | 1 | 101 |
| 20 | 15 | 29 | 3 | 4 | 15 | 6 | 8 | 6 | 1 | 87 |
| 25 | 13 | 14 | 5 | 9 | 18 | 2 | 1 | 2 | 2 | 64 |
| 33 | 11 | 10 | 7 | 23 | 18 | 0 | 1 | 3 | 1 | 74 |
| 35 | 12 | 12 | 5 | 26 | 15 | 0 | 1 | 4 | 1 | 75 |
| 40 | 12 | 12 | 7 | 29 | 19 | 0 | 1 | 1 | 2 | 83 |
| 45 | 13 | 15 | 5 | 34 | 20 | 0 | 9 | 0 | 2 | 99 |
| 50 | 15 | 17 | 6 | 32 | 14 | 0 | 10 | 0 | 1 | 97 |
| 55 | 12 | 11 | 6 | 14 | 36 | 0 | 20 | 0 | 1 | 99 |
| 60 | 10 | 12 | 5 | 5 | 10 | 0 | 39 | 1 | 1 | 82 |
| 65 | 13 | 12 | 7 | 6 | 5 | 0 | 44 | 1 | 1 | 89 |
| 70 | 12 | 12 | 6 | 7 | 8 | 0 | 36 | 0 | 1 | 82 |
| 75 | 12 | 12 | 7 | 6 | 9 | 0 | 38 | 0 | 0 | 85 |
| 80 | 11 | 12 | 6 | 6 | 8 | 0 | 50 | 1 | 1 | 95 |
| 85 | 11 | 11 | 7 | 6 | 8 | 0 | 31 | 0 | 1 | 75 |
| 91 | 13 | 16 | 7 | 4 | 11 | 3 | 0 | 7 | 5 | 68 |

The drill shares each turn's airtime among its messages. That prices each kind, so no kind was turned off to price it.

## What each change gained by itself

Each is one run on eight cores, with 240 s of outage on seed 40417. The machines differed and their apps were often starved, so only the points of air can be trusted. Each entry has its finer steps, from simulated time.

| Build | Settled, s | Screens back, s | Its own traffic, in points |
| --- | --- | --- | --- |
| Before | 91 | 68 | |
| [Sharing turns](sharing-turns.md) | 95 | 59 | 39 to 36 |
| [News with the list](news-with-the-list.md), and again a little later | 87, 75 | 57, 53 | 15 to 9 and 11 |
| [Stamps for posts](stamps-for-posts.md) | 101 | 61 | 8.5 to 6.5 |
| [Volumes first](volumes-first.md) | 109 | 62 | With 45 s of outage, care came at 31 s against 64 |
| [The relay and its packer](the-air-with-no-server.md) | 88 | 54 | The server's posts, 11.7 to 8.2 |
| All of those, twice | 59, 62 | 26, 24 | |
| And [a paced burst of lists](a-burst-of-lists.md) | 53 | 27 | |
| [The app's own work](work-that-grew-with-the-board.md) | Not run by itself | | |
| [Only a few phones follow the tail](followers-of-the-tail.md), which was undone | 125, starved | Never | None |

**No change showed by itself, and together they took a third off.** The history gets only what all the rest leave, and screens wait for the slowest of several things.

## Bad channels, and a raid

These are `73014b54` and `781609d2` in turn, three times, on seed 58213 with at most 20,000 events. The second has the followers, which do nothing with no server. Nothing that was promised was lost.

| Seconds at p99 | Old | New |
| --- | --- | --- |
| `jam`: copied | 9.2, 8.6, 8.7 | 7.8, 8.2, 7.3 |
| `jam`: seen | 15, 19, 16 | 13, 14, 13 |
| `narrow-channel`: copied | 3.6, 4.1, 3.0 | 2.8, 2.7, 2.6 |
| `narrow-channel`: seen | 156, 128, 134 | 114, 112, 114 |

`raid-in-the-dark`, with 20,000 events, lost 35 writes for good on both the old build and `7671136e`, the oldest of 20 s. That is one run of the new. `raid` had no verdict in 400 s on either.
**In that run's last 20 s before the raid, the air was 48% full, against 19 to 30 in four old runs.** Offers and forwards took 27 points, at two writes a second. The cause was not traced.

## What stands in the way

| What | The measurement | What it would take |
| --- | --- | --- |
| **The first lists, after a long outage** | Lists and news take 23 to 34 points from 25 to 50 s. With 240 s of outage screens are back at 25 s, and with 1,200 at 50 or later. | A first list and outline that do not grow with the outage |
| **Opened charts** | 11 to 13 s of air, nearly as much as the history's 15. They take 14 to 20 points before the first list, and 8 later. | Fewer than 32 notes for a dose's form, which changes promise 13 |
| **The first 15 s** | Handshakes, and then posts both to hubs and to the server, leave the backlog under 15 points. The air is a third idle from 20 to 25 s, for a cause that was not traced. | |
| **The server's board** | When the rebuild ends before the early board is done, it comes up to 85 s after that, with the server using 1.5 of its 2 cores. | The snapshot sooner, or a cheaper fold |
| **Steady traffic with a server** | In simulated time, 100% of the air against an aim of 40. Other wards' summaries take 25 points, a ward's news 20, pages 12, posts 10, and writes and forms 22. | Screens now ask for other wards' records when they need them, so [fewer syncs](followers-of-the-tail.md#why-it-was-undone) and summaries could be tried again. |
| **Posts late in an outage** | 26 points in its first minute, and about 40 in its twentieth. My untested guess is that each dose's form fetches all the notes that its chart has had in the outage. | |

`internal/harness/drill/budget` holds each steady kind to about one and a half times what it takes today. Its test of the total is expected to fail.

## Wrong guesses

- **That eight cores would do for the whole outage.** The apps starved, and old and new settled in 354 and 426 s. So the changes were tuned on a short outage, and what grows with a long one was seen late.
- **That syncs filled the air in routine.** That was the drill's first ten seconds.
- **That all 180 phones could start cold in the budget's test.** In one run of two, traffic between phones then took nearly half of the air, as it does behind a slow hub. The test now starts quietly, and that case is unexplained.

## Not run

500 phones and six weeks were not run on these changes. Nor was anything at full size after `7671136e`. Since then, [apps fetch other wards' records from their hub](bugs) (N4010 to N4012). In simulated time that takes the air from 68 to 86% full to 91 to 97%, from 20 to 40 s after the server dies.
