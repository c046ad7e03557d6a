# At the limits: the full-size runs

## The questions

Thirteen scenarios of `bench/scenarios` had never been played to a verdict at full size on this line of work. For each: does it finish, stay within its server's memory, keep its promises, and lose no write that is over ten minutes old?

Each needs 8 to 32 cores to itself for 10 to 40 minutes, so one shared machine of 32 cores cannot answer in a day's work. The seven scenarios with few writes or a long history get a machine of 8 cores each. Those with 60 writes a second starve on 8, and take turns on one machine of 32.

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

No raid lost a write that was over 22 s old. In `satellite` two thirds of the phones are gone and not written off, so the doubt of their doses is right, and care is never called ready.

## What they showed

| Fault | Outcome |
| --- | --- |
| In `raid`, a third of the old records waited 62 s behind pictures | Fixed: [N2100](bugs/N2100-text-waits-behind-pictures.md). All text was back after 30 s, and not 105. |
| Every phone was asked for its snapshot while pictures were missing: 126 MB | Fixed: [N4356](bugs/N4356-missing-pictures-fetch-every-snapshot.md) |
| Pictures take seven times their airtime to come back | Open, as the rest of N2100 |
| Six weeks pass 1 GiB, and the verdict did not say so | The verdict is fixed: [N4358](bugs/N4358-verdict-omits-memory.md). See below for the memory. |
| Care is seen and saved late on a full channel | Open, as P13 |

## Runs that say nothing of the product

- `six-weeks-grown` and `small-server` on 8 cores. The drill's own process took seven, and the slowed server was left stopped for seconds at a time, so it opened over 30 terms. That run of `small-server` lost nothing, and settled after 484 s.
- `six-weeks-grown` at 10 writes a second had care ready after 12 s, and settled after 240 s, in 790 MiB. The machine's disk filled before the verdict.
- `two-days-dark` on 8 cores was stopped halfway, as the drill's 180 phones were about to pass the machine's 32 GiB.

## Wrong guesses

- That old text waited because each picture had its page decoded again. The ledger's queue was empty all that time. A line of the planner's state each 2 s showed the cause in one run, after two readings of the code had missed it.
- That stopping the snapshots would speed the pictures. The air went to syncs and new shares instead, and fewer pictures had come after 320 s: 266, against 438.
