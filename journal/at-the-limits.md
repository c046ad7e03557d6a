# At the limits: the full-size runs

## The questions

Thirteen scenarios of `bench/scenarios` had never been played to a verdict at full size on this line of work. For each: does it finish, stay within its server's memory, keep its promises, and lose no write that is over ten minutes old?

Each needs 8 to 32 cores to itself for 10 to 40 minutes, so one shared machine of 32 cores cannot answer in a day's work. The seven scenarios with few writes or a long history get a machine of 8 cores each. Those with 60 writes a second starve on 8, and take turns on one machine of 32.

Later, one machine of 32 cores was borrowed for two more. Does `two-days-dark` finish when it has its memory? And what makes records late at the end of Ridgeback's outage, which only the full size shows?

## The verdicts

All are on seed 51877, and each is one run. No run doubled, reordered or altered a record, or made a false claim. Times are in seconds from the replacement's start. The first build is `9dc95739`, before this round's fixes at the limits.

| Scenario | Cores | Lost for good; the oldest | Care ready | Settled | Server MiB | Missed |
| --- | --- | --- | --- | --- | --- | --- |
| `raid` | 8 | 1; 2 s. No picture | 17 | 1,156 | 783 | Copied 39 and seen 27 with the router down; spread after 1,160 |
| `raid-by-ward` | 8 | 1; under 1 s | 240 | 302 | 559 | Copied 26 and seen 24 with the router down |
| `raid-in-pockets` | 8 | 3; 4 s | 74 | 70 | 539 | With no server, copied 4.1 and seen 125. In the rebuild, safe 13 and seen 22 |
| `raid-in-the-dark` | 8 | 26; 22 s | 11 | 17 | 484 | Safe 2.9 in the rebuild |
| `tent-is-hit` | 8 | 0 | 41 | 73 | 998 | Seen 2.5 with no server. In the rebuild, safe 5.2 and seen 22 |
| `satellite` | 8 | 0 | Never | 347 | 776 | With no hub left, copied 80 and seen 44. In the rebuild, safe 13 and seen 6 |
| `six-weeks-grown`, on `aa234af7` | 24 | 0 of 16.9 million | 371; 51 if screens may be 8 s behind | 468 | **1,123** | Memory; seen 25 with no server. In the rebuild, safe 3.6 and seen 7; spread after 625 |
| `small-server`, with most of this round's fixes | 24 | 0 | 181; 87 if screens may be 8 s behind | 138 | 673 | With no server, copied 2.2 and seen 7.1. In the rebuild, safe 5.7 and seen 38 |

No raid lost a write that was over 22 s old. In `satellite` two thirds of the phones are gone and not written off, so the doubt of their doses is right, and care is never called ready.

The three with a bad channel or a large site ran on a shared machine, at a load of 40 to 120, so their times are rough. [A ward's care first](a-wards-care-first.md) has the causes. *After* is on another seed.

| Scenario | Lost for good | Copied with no server: before; after | Seen: before; after |
| --- | --- | --- | --- |
| `narrow-channel` | 0; after, 1 and 2, each under 1 s old | 2.5; 2.1 | 109; 64 |
| `jam` | 0 | 8.7; not run | 15; not run |
| `outage-500` | 0 | 38; 4.7 | 115; 48 |

Three were played again later. **None of those runs gives a full verdict on the release.**

| Scenario | How far it got |
| --- | --- |
| `six-weeks-grown`, on `045662d9` and 24 cores | It was whole with nothing listed as missing, had care ready after 102 s, and settled after 392, in **684 MiB**. Its history was not judged, since we asked for a copy of the export, which filled the disk. |
| `two-days-dark`, on `2be14f5b` and 8 cores, then 32 | Its phones kept copying through all 48 hours. The replacement was caught up after 565 s, in **1,589 MiB**, and was still busy when we stopped it: [N4670](bugs/N4670-two-days-dark-overwhelms-the-replacement.md). An earlier run was killed at hour 44, as we had started another drill beside it. |
| `outage-2000`, on 32 cores and 128 GB | `9dc95739` and `045662d9` took turns, three times each, and had 535 s. One run of the older build reached a verdict: all 45,649 records came back, and it settled after 36 s in 417 MiB. The other five ran out of time. The 2,000 apps need about 54 GB and more than 32 cores, and stood still for minutes, so no time from these runs means anything. |

## The main job afterwards

`ridgeback-wifi` was played on seed 73019 with its whole outage, on 24 or 32 cores. No run lost a record. Each row is one run.

| Build | With no server: copied | Seen | Care ready | Settled | Server MiB |
| --- | --- | --- | --- | --- | --- |
| Most of the fixes at the limits | 3.1 | 34 | 57 | 85 | 670 |
| All of them, `3b03d803` | 3.4 | 31 | 69 | 89 | 673 |
| With the fix of [N4620](bugs/N4620-a-search-for-stamps-fills-the-air.md) | 1.4 | 3.1 | 50 | 91 | 674 |
| The release, `89b5776b` | 1.9 | 7.2 | 70 | 101 | 671 |

Records had been seen in 3 to 6 s before those fixes. We first blamed a machine that was nearly out of memory, and then the hubs' holding back. It was a search for stamps that never ended.
The release's 7.2 s has no such search in it. It may be chance, or the cost of the last fixes: one run cannot tell. This seed is no longer untouched, since N4620 was found on it.

Before any of those fixes, `7671136e` had these three runs, on 16 cores each.

| `ridgeback-wifi` | Runs | Target | Verdict |
| --- | --- | --- | --- |
| Screens are right for 10 s, if they may be 8 s behind | 50, 61, 208 | | |
| They stay right, within 3 s: `care_ready_s` | never, 119, never | 10 | **Missed** |
| The server's board | 173, 135, 204 | 20 | **Missed** |
| The backlog is safe | 51, 58, 127 | | |
| Settled | 88, 100, 227 | 23 | **Missed** |
| The outage's writes are in every ward | never, never, never | 90 | **Missed** |
| A colleague's record is seen, p99 | 11, 32, 59 | 3 | **Missed** |
| A write is copied or safe, p99 | 5.9, 6.3, 6.8 | 2 | **Missed** |
| The server's memory, MiB | 944, 846, 1,001 | 1,024 | Met |
| Before the server dies: seen, p99 | 1.8, 2.1, 1.7 | 3 | Met |
| In the outage: seen, p99 | 2.7, 3.5, 6.0 | 2 | **Missed** |
| In the outage: copied, p99 | 1.8, 1.7, 1.8 | 2 | Met |
| In the outage: the air in use | 0.87, 0.90, 0.85 | | |

A short form, with 150,000 events and 200 s of outage, is too noisy to compare builds: one build had records seen in 2.5 s, and then in 9.2. Apps are still fetching what they missed when it is measured.

## With real processes

An independent tester (a model) ran 180 of `phone run` on loopback, on 8 shared cores, and killed the server under load. Nothing was lost, doubled or reordered. These phones have no screens and no radio.

| Case | Events | Whole after | Server MiB |
| --- | --- | --- | --- |
| An outage of 20 minutes | 1.2 million | 8.8 s; the board after 28 | 412 |
| One of 2 minutes | 1.2 million | 3.6 s | |
| With stalls | 1.2 million | 78 s | 476 |
| With full disks | 200,000 | 0.9 to 4.5 s after there was room | |
| With a mirror at 128 kbit/s | 200,000 | 1.9 s | |

The server that once failed every request for 35 s after a pause was not seen again, in about 230 pauses.

## What they showed

| Fault | Outcome |
| --- | --- |
| In `raid`, a third of the old records waited 62 s behind pictures | Fixed: [N2100](bugs/N2100-text-waits-behind-pictures.md). All text was back after 30 s, and not 105. |
| Every phone was asked for its snapshot while pictures were missing: 126 MB | Fixed: [N4356](bugs/N4356-missing-pictures-fetch-every-snapshot.md) |
| Pictures take seven times their airtime to come back | Open, as the rest of N2100 |
| Six weeks pass 1 GiB, and the verdict did not say so | The verdict is fixed: [N4358](bugs/N4358-verdict-omits-memory.md). [The memory of archives and snapshots](counting-memory.md) was then cut, which took Ridgeback from 806 MiB to 650, and six weeks to 684. |
| Care is seen and saved late on a full channel | Open, as P13 |

## Runs that say nothing of the product

- `six-weeks-grown` and `small-server` on 8 cores. The drill's own process took seven, and the slowed server was left stopped for seconds at a time, so it opened over 30 terms. That run of `small-server` lost nothing, and settled after 484 s.
- `six-weeks-grown` at 10 writes a second had care ready after 12 s, and settled after 240 s, in 790 MiB. The machine's disk filled before the verdict.
- `two-days-dark` on a machine of 32 GiB was stopped halfway, as the drill's 180 phones were about to pass that.

## Wrong guesses

- That old text waited because each picture had its page decoded again. The ledger's queue was empty all that time. A line of the planner's state each 2 s showed the cause in one run, after two readings of the code had missed it.
- That stopping the snapshots would speed the pictures. The air went to syncs and new shares instead, and fewer pictures had come after 320 s: 266, against 438.
