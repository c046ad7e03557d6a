# Writes at a peak, and syncs at a large site

## The problem

With 180 phones on one Wi-Fi channel, about 450 writes a second tipped the site over, and it stayed over after the load fell. In `busy-day-wifi`, at 500 a second, 0.6.0's p99 from due to safe is 48 s.

**The roofline.** Wi-Fi charges for turns. By the scenario's figures a small turn costs a fast phone about 0.3 ms and a slow one 3 ms. At 500 a second, one turn up and one down
for each write take 62% of the air, or about 75% with collisions. So three turns cannot fit, and a write took three or four: itself, its receipt, often an acknowledgement, and the word that it is safe.
Sending every phone every write in its syncs would take most of a channel more.

## What was tried

Single runs of one minute on a busy machine, each on top of the last.

| Build | Safe, p99, s | What a count of its messages showed |
| --- | --- | --- |
| Before | 5.2 | |
| At a peak, copies go every 60 ms, and a receipt waits to go with the word that its write is safe | 12.2, 14.0, 13.8 | It held at 0.2 s until syncs began. Then the bytes sent to keepers doubled, and it never came back. |
| A round of copies waits as long as keepers are taking; syncs give way while keepers are slower than they can be | 1.5 | 0.4 to 0.5 s in its last 20 s |

**The first step alone made things worse.** A batch of copies must carry the index of every earlier entry that is unconfirmed. With rounds of a fixed length, any delay put more batches in flight,
each with the index of all the others. A keeper gets one turn in each round of the channel, so it fell further behind. The last row's two changes were not timed apart.

Not built:

- **Receipts that never carry an index, with keepers sent it every 20 ms.** A reviewer's trial gave 0.3 s. It keeps three turns for each write, and costs an ordinary day 300 turns a second.
- **Counting a copy that is on its way as an index given.** A full phone may decline the first batch and take the second, which would break invariant 3.
- **More keepers at a peak.** Each would need the whole unconfirmed index.

Our wrong guess was that the busy machine had starved the server. A higher priority changed nothing.

## Against 0.6.0

In turn on a quiet machine, on seeds 8101 to 8103, which nothing was tuned on. The new build is 63ba8611.

| Case | 0.6.0 | Now | Target |
| --- | --- | --- | --- |
| `busy-day-wifi`: safe, p99, s | 42.3, 48.3, 50.3 | 1.4, 2.2, 1.1 | 0.5: **missed** |
| `bench/surge.py`: the worst five seconds' p99 at 1,000 a second, s | 34, 54, 75 | 8.5, 8.1, 7.6 | |
| Back at 300 a second: the p99 from 5 to 10 s later, s | 4.0, 21.7, 45.0 | 0.84, 0.64, 0.68 | The usual 0.2: **missed** |

The writes alone leave about a fifth of the air, and syncs take that until keepers slow down. The tail is probably the time that the server needs to notice that, and a slow phone's sync that is already on the air.
Holding syncs for a whole peak should give about 0.2 s, as the first seconds of a run do, but a long peak would then make no shares and release no keepers.
The drill also skips time just before it measures, with the radio's limits lifted, which leaves the pacer far too hopeful in both versions.

**The cost.** At a peak, `stamped` comes with `safe`, after about 140 ms, and syncs fall behind. Under 160 batches a second nothing changes.

A surge from 60 writes a second to 1,500 and back showed no gain in recovery: both builds were quick again in 2 s. The jam only keeps itself going at a few hundred a second.

## Scans of every phone

| Scan | Now |
| --- | --- |
| Each sync walked the roster up to four times, and nearly each tallied every phone. | A round of syncs takes stock once. Rounds are 3 ms apart for each hundred phones, which bounds their share of the loop. |
| The word that entries are safe visited every phone. | It visits those with unsafe writes. |
| Choosing keepers looked for a cut copy on every phone. | It looks at those that have had one. |
| Each waiting receipt's index was worked out again and again: 30% of the loop in a rebuild of 2,000 phones. | One that is far behind the keepers is weighed a sixteenth as often. `BenchmarkWaitingReceipts` fell from 1.79 ms to 0.13. |

Keeping the tally exact by marking each phone that changes would need no pause. But many places change what a phone holds, and one that forgot to mark it would release a needed copy.

With these changes and the rest of this release, the loop's busiest minute in `phones-5000` was 30.4% in one run. A reviewer had measured 98% for 0.6.0. They were not timed one by one.
