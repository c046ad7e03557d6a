# The figures of 0.4.0

The manual's page on performance, as that release had it. *Now* is 0.4.0.

## Targets

Each cell is the median of three runs, with the worst in brackets. *Before* has the transfers of 0.3.0. Every drill judged every promise, and all held; no judge runs on ns-3.
[The scenarios](../bench/README.md#the-scenarios) says what each case is.

| Case | Measure | Before | Now | Target | Verdict |
| --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi` | Settled, s | 33.9 (35.6) | 26.1 (26.3) | 25 | **MISSED** |
| | Charts in use, s | 14.7 (16.6) | 12.3 (13.2) | 9 | **MISSED** |
| | Every write to stamped, p99, s | 7.9 (10.0) | 6.5 (6.7) | 4 | **MISSED** |
| | Every write to safe, p99, s | 32.8 (34.5) | 9.4 (9.6) | 10 | met |
| | A write with no backlog to stamped, p99, ms | 137 (174) | 206 (264) | 120 | **MISSED**, and worse |
| | Server's memory, MiB | 247 (260) | 251 (272) | | |
| The same site on ns-3's Wi-Fi | Settled, s | 34.5 (34.5) | 25.6 (25.8) | 24 | **MISSED** |
| | Every write to stamped, p99, s | 6.0 (6.6) | 5.8 (6.0) | 4 | **MISSED** |
| | Every write to safe, p99, s | 33.3 (33.5) | 8.3 (8.5) | 10 | met |
| | The same at the median, s | 0.35 (0.35) | 2.0 (2.0) | | worse |
| `ridgeback-wifi-deep-doze` | Settled, s | 44.1 (45.2) | 29.8 (30.1) | 28.6 | **MISSED** |
| | Charts in use, s | 22.9 (23.6) | 14.6 (28.4) | | |
| `ridgeback` | Settled, s | 21.9 (21.9) | 19.2 (19.4) | 21 | met |
| `ridgeback-sd-card` | Settled, × `ridgeback` | 4.3 (4.5) | 1.06 (1.09) | 1.3 | met |
| `slices-only` | Settled, s | 40.6 (46.0) | 22.6 (25.2) | 9.4 | **MISSED** |
| | Server's CPU, s | 43.5 (53.2) | 8.2 (8.8) | | |
| `slices-120-phones` | Settled, s | 59.8 (60.1) | 24.5 (25.0) | 9.2 | **MISSED** |
| | Server's CPU, s | 72.7 (76.3) | 10.0 (11.8) | | |
| `one-access-point` | Settled, s | 4.5 (4.6) | 3.5 (3.5) | | |
| `six-access-points` | Settled, × that | 4.8 (4.8) | 2.1 (3.6) | 1.3 | **MISSED** |
| `holder-cut-off` | Settled, s | 5.1 (5.2) | 4.3 (4.5) | | |
| `holder-fades` | Settled, × that | 1.14 (2.8) | 0.99 (1.02) | 1.2 | met |
| `no-limit` | Server's CPU, s | 9.2 (10.2) | 11.8 (12.8) | 6.0 | **MISSED**, and worse |
| | Settled, s | 7.1 (7.6) | 7.5 (7.9) | | worse |
| `far-annex` | Settled, s | 12.6 (12.6) | 4.2 (4.4) | 3.4 | **MISSED** |
| `mostly-slow` | Settled, s | 12.8 (12.8) | 8.5 (9.1) | 5.9 | **MISSED** |
| `ten-times`, 4 cores | Settled, s | not run | no figure | 25 | **MISSED** |

The targets in seconds come from ratios: 1.5 × the floor with deep dozing, 2 × for slices, 0.65 × the CPU before for `no-limit`, and 1.25 × the rooflines below for the last two small sites.

## Six weeks

Three runs each of commit `5c7bde5`, each on its own 8-core virtual machine, on seeds 8821 to 8823 and, for pockets, 8824 to 8826. Every promise held.
No older build ran in turn with them; [the journal](hard-drill.md#the-baseline) has one run of each.

| Case | Measure | Now | Target | Verdict |
| --- | --- | --- | --- | --- |
| `six-weeks` | Settled, × the floor | 0.92 (0.94): 226 s (232) | 0.95 | met |
| | Charts in use, s | 13.4 (13.7) | 15 | met |
| | Every write to safe, p99, s | 5.6 (6.1) | 10 | met |
| | Server's memory, MiB | 630 (658) | 600 | **MISSED** |
| `six-weeks-pockets` | Settled, s | 186 (192) | | |
| | Charts in use, s | 35.5 (78.2) | | |
| | Server's memory, MiB | 530 (558) | | |

With pockets, 110 phones stay unheard, and the server still says `rebuilding`.

## What is behind the misses

Airtimes are those of seed 8822.

- **On Wi-Fi the air is full.** It is idle for 0.7 s. Fast phones' large turns take 18.1 s and their small ones 2.5 s, and the 20 slow phones take 5.0 s. Deep dozing leaves it idle for 3.7 s.
  On ns-3, one station moves the same bytes in bulk in 17.0 s.
- **Charts and stamps wait for the outboxes**, which with handshakes and their index take [over 7 s of airtime](sparing-turns.md). We have not found why a write with no backlog is slower than before.
- **Slices** leave the air idle for 18 to 19 s, and the server's cores mostly idle too. So the rebuild waits on something else, which these reports do not show. The backlog is safe 5 to 8 s after the last event is in.
  We did not measure how the CPU grows with the number of events.
- **Six access points** are idle for half of the time, and the runs vary widely: 6.6, 7.3 and 12.6 s.
- **With no limit** the server's two cores are the bottleneck.
- **`far-annex`** has a roofline of 2.7 s: 8.3 MB on both channels at once take 2.2 s, after four round trips of 120 ms to connect, report and ask. The channels are idle for 38% of the time.
- **`mostly-slow`** has a roofline of 4.7 s. Only the slow phones have their 10,000 waiting writes, which at 33 bytes each take 1.3 s, and the other 8.4 MB could go at the fast rate in 3.4 s. Slow phones in fact take 5.3 s.
- **`ten-times` could not be prepared** in its one try, on `93e6104`. The history slowed to a crawl and stopped at 8.1 of 12.2 million writes, with a phone's writes unstamped. [The cause](keeping-shares.md) has since been fixed, but the rebuild was not timed for this page.

## Other conditions

One run each, on builds from shortly before `c2ebd11`. Every promise held.

| Case | Commit; seed | Settled before, s | Settled now, s |
| --- | --- | --- | --- |
| `ridgeback-wifi` at 10 Mbit/s | `93e6104`; 8811 | 65.9 | 49.5 |
| With no slow phones | `93e6104`; 8811 | 27.4 | 20.7 |
| At 40 Mbit/s, with a third of the phones slow | `c82422e`; 8801 | 42.5 | 25.9 |
| `night` | `c82422e`; 8801 | 15.1 | 13.4 |
| `thin` | `c82422e`; 8801 | 38.9 | 34.2 |
| `killed-halfway`, from the second start | `c82422e`; 8801 | 8.0 | 6.6 |

In those runs `night` gave its charts in use only after 360 s, against 4.4 s before, and `thin` took 627 MiB, against 250. Later commits work on both, and were not timed here.
[The baselines](../bench/README.md#results) have CouchDB, and [the journal](figures-0.3.0.md) has the cases that were last timed on 0.3.0.

