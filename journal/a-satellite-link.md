# A server behind a satellite

## The problem

Over 1 Mbit/s and 650 ms, Ridgeback took 447 s to settle, where its bytes need 225. A smaller site showed why: 60 phones with real apps and 400,000 events, all behind the dish. A trace of the pacer, once a second, had four faults.

| Fault | Evidence |
| --- | --- |
| The proof that the phones were far ran out every 4 to 32 s. The pacer then sized its window for 8 ms, and took up to 13 s to prove it again. | The link was half idle for the first 85 s. |
| Phones were called slow for meeting each other's turns, and were then asked for no directory and few symbols. | 27 of 60. In another run a few lucky timings made it 57. |
| Bursts of long requests were taken for several access points. | Up to 3 s in flight. With 20 ms of jitter, the model of a channel queued for 32 s. |
| Requests of 4 kB began dozens of answers at once, and a phone drops an answer after 5 s. | Up to 42 uploads were open. |

Keepers' patience also went by the latency of the near phones, of which there were none.

## What was tried

The model in package `flow` ran 60 phones on that link, with one queue or with turns, and with up to 20 ms of jitter.

| Design | Busy | Longest queue, s | Phones called slow |
| --- | --- | --- | --- |
| As it was | 59 to 100% | 32 | Up to 58 |
| The proof stands; spreads are divided among the senders | 96 to 100% | 77 | Up to 9 |
| The same, with longer requests and a longer memory for counting channels | 97 to 98% | 20 | Up to 15 |
| The link's speed is the median of all phones' last spreads | 90 to 98% | 12 | Up to 59 |
| It is what a round trip brings, starting from the first spread | 97 to 100% | 180 | Up to 1 |
| **It is what a round trip brings, starting from 1 Mbit/s** | Over 95% | Under 1.2 | None |

Every design that trusted spreads had a state that confirmed itself. One lucky timing made requests too large, and their queue then excused every later one. Throughput cannot be flattered for long.
It is used only while no phone has ever answered much sooner than a proved long trip, so one near phone ends it. On a link of a quarter of the rate, the first guess queued for 7 to 15 s in the model.

## In the drill

Each row is one run of the smaller site, on seed 75, which this was tuned to. The machine's load was 60 to 170.

| Build | Care ready, s | Settled, s | On the air, MB | Protected at p99, s |
| --- | --- | --- | --- | --- |
| Before, twice | Not by the end; 209 | 187; 223 | 16.4; 17.8 | 8; 12 |
| The proof stands, requests are longer, and the directory goes first | 152 | 180 | 17.6 | 12 |
| Timed by throughput | 101 | 144 | 15.0 | 35 |
| Proved by handshakes, and with the lists that phones lend | 95 | 131 | 13.4 | 24 |

**The last column got worse.** Writes of the first seconds come in one batch with their phone's backlog, whose copies get a thirteenth of a link that is now kept full. In a further run, which settled in 138 s, three such writes waited 26 s.
In that run the server also stood still for 8 s just as its last check ended, at a load of 290. A third, with a watch on the loop and a load of 100, showed no pause and no decoding there. The cause is not known.

## At full size

`satellite` ran once with real apps, on seed 7502, which nothing was tuned to, on a busy machine. It kept every record. It was not timed in turn with the marked commit.

It settled in **385 s**, against a target of 280. The board came at 137 s, and the API's charts in use at 91. **Care was never ready:** the apps were up to date, but doubted one patient's doses to the end. That was not traced.
The link was 87% busy, with 41.7 MB. Of that 9.9 MB went down, over half of it news and lists for the apps, and 3.8 MB was the directory, which has the snapshot. So what is left is bytes, and not pacing.

## The roofline for care

An app is right once it has its list and its news. Before those can be made, the link must carry 1 MB of handshakes and outboxes, 1.2 MB of directory, and the pages after the snapshot, which are 3 MB or more. Then 1 to 2 MB go down, since each phone of a ward is sent the same.
That is 50 to 60 s with no idle moment, and not the 25 that the target of 60 was set against. To go lower takes cards that hubs keep, and a hub that passes one list to its ward. Neither is built.
A phone that stays for only a few minutes is asked in the same order as before: what few phones hold, then what care needs.
