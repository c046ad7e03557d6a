# Pacing channels whose number and distance are not known

0.4.0 limited the requests in flight by their delays. It missed its targets on six access points, a far annex, mostly slow phones and deep dozing, and a phone that had roamed could crawl.

The machine was shared, at a load of 70 to 140. So nearly all of this was done on a throwaway model: the real server and phones on a drill's disks, the radio's rules, and virtual time, with each
thread's CPU time charged. For 0.4.0 it gave 3.5, 4.1, 8.4, 27.0 and 29.6 s where the published drills have 3.5, 4.2, 8.5, 26.1 and 29.8. For six access points it gave 5.2 s, not 7.3, until each delivery
had a random delay of mean 3 ms. Then it gave 13.7.

## What was wrong

| Case | Cause |
| --- | --- |
| A roamed phone | Uneven delay made a 4 KiB request seem slow, so the next was as small. One lucky trip hid the distance. |
| Six access points | They were counted at the best phone's speed. One lucky timing made that several times too high, and the proof never came. Apart from that, history crowded out the tail's only holder, and every outbox waited 2 s for it. |
| Dozing | A wait for a beacon passed for distance. A request to a sleeping phone held its room for 38 ms. Woken phones dozed again while they waited their turn. |
| A far annex | The far channel was not used until its phones had been timed, and its limit then grew slowly. |

## The design

Each phone has a window: its round trip and two requests. The number of senders follows from the airtime that arrives in a second. We did not try to learn which phones share a queue: a small rebuild lasts 4 s, and asks most phones two or three times.

Without the old loop on delay, every wrong belief confirms itself. Most of the work was finding evidence that a queue cannot fake.

| Evidence for a long path | One 2 Mbit/s channel, settled, s (0.4.0: 24.7) |
| --- | --- |
| A wait longer than the airtime in flight | 74 |
| Any timed phone over 90 ms, paced apart | 74 |
| Even waits, while few requests were ending or later ones overtook | 41 |
| **The same, counting every message, paced or not** | 23.2 |

The large figures are a collapse. A long queue makes keepers late, late keepers are replaced, and the replacements' live copies are not paced. That loop is still there for any queue of over 300 ms.

| Cost of a byte, for counting channels | Result |
| --- | --- |
| The best phone's spread | Up to 40% too low on Wi-Fi. Three access points took 10 s or 14, as they were found or not. |
| The time between a phone's answers | Too high in a crowd. One channel passed for two in 2 runs of 6, at 26.6 s against 25.2. |
| **That, checked by keeping to one sender for 130 ms** | 25.1 to 25.5 s in 6 runs of 6 |

## Each change

From the model, one to three runs each. Some steps had a second change with them.

| Change | Effect |
| --- | --- |
| History makes way; far phones known by their handshakes | Six access points 5.35 s to 4.84, and their outboxes 3.6 to 2.8. The far annex 4.07 to 3.47. |
| Requests to dozing phones take no room; one packet keeps a waiting phone awake | Deep dozing 30.5 s to 28.1, and 27.3 once one channel no longer passed for two. Keeping phones awake under ordinary dozing gave 26.8 to 28.7 s against 26, so the server learns which it has. |
| Trying untimed phones while all are slow | Mostly slow 9.1 s to 7.9. One 2 Mbit/s channel 23.1 to 23.7. |
| A request outlasts an unexplained wait | 300 KB from a roamed phone: over 30 s to about 9, in the simulator. |

## Tried and dropped

- **Waking up to 48 phones for a beacon.** They collided: 32.8 s with deep dozing.
- **History always leaving a crowded access point.** Two access points 4.24 s to 4.79.
- **Requests of 16 ms.** `ridgeback-wifi` 25.1 s to 25.0, but a write's p99 on a plain channel went from about 65 ms to 90.
- **Giving a piece the tail's weight once the tail waits for it.** No gain in six runs.

## Before and after

The model, on seeds that nothing was tuned on: means of three runs at 60 phones, and of two at 180. *Before* has this version's other changes. The last column is a write with no backlog, which has few samples at 60 phones.

| Site | Settled, s | Write p99, ms |
| --- | --- | --- |
| `ridgeback-wifi`; with deep dozing; plain | 26.0 to 25.3; 30.7 to 27.2; 18.7 to 18.8 | 254 to 108; 485 to 439; 167 to **241** |
| The same on three access points; on six of 4 Mbit/s | 12.2 to 11.9; 21.1 to 19.7 | 124 to 81; 1,284 to 888 |
| `one-access-point`; at 2 Mbit/s | 3.45 to 3.45; 24.7 to 23.1 | 117 to 64; 362 to 148 |
| `six-access-points`; with 3 ms of jitter (tuned seeds); on Wi-Fi | 5.3 to 4.8; 12.8 to 6.8; 5.9 to **6.3** | 181 to **210**; 176 to 152; 716 to 311 |
| Two access points; three on Wi-Fi; three of 2, 4 and 8 Mbit/s | 3.9 to **4.3**; 5.2 to 4.5; 4.5 to **5.1** | 136 to 139; 92 to 79; 190 to 158 |
| `far-annex`; at 250 ms on Wi-Fi; all phones at 60 ms | 4.0 to 3.3; 6.9 to 6.0; 4.9 to **5.1** | 241 to 178; 301 to **349**; 176 to 150 |
| `mostly-slow`; on Wi-Fi | 8.0 to **8.2**; 11.6 to 11.2 | 171 to 110; 117 to **254** |

That table is of the first commits. Real drills then showed what the model had not: `mostly-slow` took 10.9 and 17.6 s in two runs of three. Two guards against lucky timings, which six access points
need, kept fast phones from being believed. They now end once one phone in twelve has seemed fast. That took the model's `mostly-slow` to 7.9 s, and its six access points with jitter to 7.5.

Real drills, each on an 8-core virtual machine, with every promise judged and held. The small sites are of seeds 7101 to 7103, and the large ones two runs of 7101. The *after* runs are of builds from the course of
that work, and only `mostly-slow` is of the last. Some overlapped with another small drill.

| Scenario | Before, s | After, s | Target |
| --- | --- | --- | --- |
| `ridgeback-wifi` | 25.4, 25.5 | 25.2, 25.0 | |
| Its writes to stamped, p99 | 5.7, 5.9 | 3.0, 3.1 | 4 |
| Those with no backlog, ms | 176, 157 | 133, 130 | 120: missed |
| `ridgeback-wifi-deep-doze` | 29.9, 28.3 | 25.7, 27.0 | 28.6 |
| `one-access-point` | 3.6, 3.5, 3.4 | 3.6, 3.6, 3.5 | |
| `six-access-points` | 5.4, 5.6, 5.8 | 4.9, 5.1, 5.4 | 4.6: missed |
| `far-annex` | 4.6, 4.6, 4.4 | 3.6, 4.0, 3.8 | 3.4: missed |
| `mostly-slow` | 8.7, 8.7, 8.4 | 8.9, 7.6, 8.8 | 5.9: missed |

Charts in use come later at the small sites, since outboxes now go first: 4.8 to 5.3 s on six access points, against 3.6 to 3.8. One deep-dozing run's charts took 27.1 s, as one of 0.4.0's did; we did not find why.
`ridgeback-wifi` leaves the air idle for 1.3 s in the drill, against 0.7 s before and 0.6 in the model. That was not traced.

`mostly-slow` cannot reach 5.9 s by pacing. The slow phones' handshakes, outboxes (443 KB) and receipts take about 3.7 s of airtime, and the fast phones' bytes 3.0.

A 2,000-phone site never found its second channel by a look, since each phone has only a few kilobytes of a page. So a large site starts from a count that goes by its phones.
