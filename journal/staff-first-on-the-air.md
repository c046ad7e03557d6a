# The first seconds of a rebuild: what staff wait for goes first

Staff waited 11 s for the charts in use, and up to 4 s for a stamp, which was longer than in 0.6.0. **The targets of 4.5 s, 1 s and 18 s to settle are still missed.**
A scratch build logged every turn on the air, every message at the server, and every fold. Figures are from a quiet machine with disks in memory, 7 to 10 cores to a run, unless they are called loaded.

## What everything was waiting for

| Seconds, `ridgeback-wifi` | Before (two seeds) | After (three seeds) |
| --- | --- | --- |
| Handshakes | 0.1 to 2.1 | 0.1 to 2.8 |
| Backlog from holders | 1.4 to 5.6 | 0.9 to 4.8 |
| The last four hours are in | 7.0, 8.0 | 6.5, 6.9, 6.8 |
| The first chart is read | 7.3, 8.0 | 6.8, 8.3, 7.0 |
| **Charts in use** | 12.2, 10.9 | 8.1, 9.6, 8.2 |
| **To stamped, p99** | 3.4, 3.7 | 2.2, 2.4, 2.5 |
| **To safe, p99** | 3.8, 4.2 | 2.5, 2.9, 3.0 |
| **Settled** | 22.1, 21.8 | 21.2, 21.5, 21.4 |
| Server's memory, MiB | 389, 356 | 307, 300, 307 |

*After* has the first seven rows below, on seeds 9201 to 9203. Those seven were timed only together. The evidence for each alone is from traces of single loaded runs.

| What the trace showed | Change | By itself |
| --- | --- | --- |
| The busiest chart was folded up to five times. Each page that brought a unit's first record counted as a new spelling. | Only another spelling counts, and only if it came before the chain was taken. | That read took 8.8 s, and then 2.4. |
| One write of the outage that was stamped out of order made the snapshot refuse the chart. | Order matters only as far as the snapshot reaches. | Three busy charts had waited up to 9 s for their pages. |
| No backlog was stamped until the tail was in. A dead server is silent, so nearly every busy phone had sent it something. | Such an outbox waits only for a term's last 128 entries, which are fetched first. | In `six-access-points` holders were asked at 2.0 s, and then from 0.3. |
| Holders were asked in waves, and the air was idle while all compressed. | They are asked outside the pacer. Small awaited bundles overtake the others. | Gaps of 0.6 and 0.9 s between waves are gone. |
| A slow holder, not yet timed, took 4.5 s over a bundle. | Its first timing hands the bundle on. | That run's p99 was 5.4 s. |
| A dial's 10 s included the knocking, so some handshakes were cut off. | The handshakes have their own 10 s. | The last phone came at 5.8 s, and then 2.9. |
| Idle phones, hubs and old pages took the first second. | Idle phones come later. Hubs and crews stay as they are. History waits while handshakes queue. | Over 200 messages and 60 kB fewer between phones. The later stagger alone gained nothing. |
| A waiting reader had its chart folded at every try. | The fold stops once the chain shows that it would be refused. | Not timed. The first read had come up to 2.2 s after its pages. |
| Each outbox's index went to keepers by itself. | Several share a message. | With no holders, 552 messages and 1.10 MB became 230 and 0.95. |
| Each `Echo` took a turn. | It goes with the receipt. | About 1% of the air, by arithmetic. |
| The last full page came as loose runs, and then again as a page. | A page is preferred. | 0.25 to 0.44 MB, in about half of the runs |
| With every listed chart, the snapshot grew from 0.70 to 1.62 MB. | Quiet charts may add an eighth. | It had cost 0.5 s. |
| An awaited author on another crew waited for the present crew to finish. | It goes first. | Not timed. A loaded run with long backlogs had a p99 of 11 s. |

The shorter wait for the tail has a price. If a server stamped a write and died before its receipt arrived, that write is now a little more likely to get a second stamp, which applies nothing.

## Rooflines

A fast phone's turn costs 0.18 ms and 0.4 µs a byte, and a slow phone's ten times that. With others waiting, large turns carry 2.06 MB/s.

| Before the charts | Airtime, s |
| --- | --- |
| Handshakes of 11 turns and 2.4 kB: 20 slow phones at 29 ms, and 160 at 2.9 | 1.05, and 1.4 with the collisions that we saw |
| Copying between phones, until each has found the server | 0.3 |
| The backlog, 1.8 MB; its index to three keepers and its outlines, 1.2 MB | 1.45 |
| The tail and the last four hours, 2.6 MB; the snapshot, 0.7 MB | 1.6 |
| Live writes, at 15% of the air from the first second | 0.7 |

That is 5.1 to 5.5 s. Reading the sample takes 1.2 s more, since it has 55,000 records and the fold's profile is flat. So the roofline is **6.3 s**, and 4.5 cannot be met with these bytes.

**To settle,** 28.8 MB come up, which is 14.0 s. Handshakes, copying and the index add 2.0 s, and live writes take 15% of the whole: **18.8 s**. We measure 21.4, of which 1.1 to 1.7 s is idle air.

**To be stamped,** a write made as the server starts waits up to 0.4 s for its phone to knock. By then 180 connects and the copying have taken 0.3 s of air.
About 60 phones are written on in the first second, and each needs 5.8 ms for its handshake and 6.9 ms for its backlog and index, on average. With the holders' handshakes and the roster that is 1.2 s of air,
and the round trips for the tail's end, the bundle, the write and its naming add 0.3: **about 1.5 s**. Stamping a live write ahead of its backlog would take 0.5 s off that. We did not build it, since it would leave half of
every outage's writes out of position order for ever.

## Other sites

With `phones.native` at `none`, two runs of *after* settled in 25.2 and 24.8 s, had the charts at 9.9 and 11.0, and stamped in 2.8 and 2.3. With the large snapshot, two others gave 25.6 and 25.5, and charts at 12.0 and 11.6.
0.6.0, in turn with those, gave 24.6 and 24.9, charts at 10.9 and 10.8, and stamps in 3.0 and 3.2. Slow phones' own outboxes take 1.5 s of that air, and no ordering removes it.
With every change, one loaded run had a snapshot of 0.67 MB and kept the air busy for 23.6 s, against 23.4 and 23.6 for 0.6.0. So it settles level with 0.6.0, and no sooner.

| Seconds, seeds 9214 and 9215; 0.6.0, then now | Settled | Charts in use | To stamped, p99 |
| --- | --- | --- | --- |
| `one-access-point` | 3.6, 3.5; 3.0, 2.8 | 2.9, 2.6; 2.5, 2.3 | 1.2, 1.1; **1.5, 1.4** |
| `six-access-points` | 7.9, 5.4; 6.2, 4.4 | 5.6, 5.8; **6.1**, 4.7 | 1.0, 2.0; **1.5**, 2.1 |
| `far-annex` | 3.9, 4.0; 3.2, 3.2 | 3.3, 3.7; 3.1, 2.8 | 2.3, 2.1; 1.8, 1.8 |
| `mostly-slow` | 8.9, 7.8; 8.1, 8.1 | 6.7, 5.7; 4.3, **6.7** | 3.3, 2.6; 2.2, **3.2** |

## Long outages

`two-days-dark` itself was not run. After eight hours of it, with a quarter of its history, the p99 to stamped fell from 2.9 to 1.8 s, and the charts went from 8.5 to 9.1 s.
Sixty phones with 4,800 writes each stand in for its long backlogs. There the server takes in about 38,000 writes a second, where the air could carry 75,000.
Three holders must each decode, check and store every write, on the thread that also answers reads, and stamping waits once 24,000 are unnamed. At that rate 864,000 writes take 23 s, so charts in 15 s need conversion off that thread, or spread over all six holders.

We tried asking a holder again while its last answer is opened, in reads six times as long. The commit is "Try asking a holder again while its last answer is opened, in longer reads".
One run of each gave charts at 10.6 s against 8.8, and a p99 of 4.3 s against 3.2: the unnamed entries only piled up. It was undone.

## Not built

- **A primed coder.** [The measurements](where-the-air-goes.md) still stand. It is the only lead that could bring settling to 18 s.
- **One bundle of the charts in use.** The last four hours are mostly those charts' records, so it would spare little more than the 0.5 MB of pages' edges.
- **Authors' acknowledgements that wait.** They would save a turn a write, and by arithmetic make each receipt 600 bytes longer, which costs as much.
- **Holding posts to hubs during the handshakes.** It would save 0.1 s, and a dose form that asked a hub could miss a dose.
