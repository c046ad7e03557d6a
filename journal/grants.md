# Grant size, bytes in flight and the number of senders

Ridgeback took 19.5 s to move 38 MB, which is 15.2 s of a 20 Mbit/s channel, and a live write took 112 ms at p99 against
a target of 100. We logged every packet and message of a rebuild to find the rest of both.

## Where the time went

| Seconds | Before | With smaller grants |
| --- | --- | --- |
| The bytes, at 20 Mbit/s | 15.25 | 15.27 |
| Extra for the 20 phones at 2 Mbit/s. Most is their own outboxes, which nobody else has | 2.00 | 2.08 |
| Contention and loss | 0.70 | 0.71 |
| An idle channel | 1.57 | 0.81 |
| The rebuild | 19.51 | 18.86 |

We had thought that the idle time was the wait for a term. It is not: the term opens at 0.5 s, pages are fetched before
that, and the first half second is 94% busy. The channel idled about 8% of the time from start to end.

Grants wait in the same queue as the data. With three of 20 KB in flight, they pile up behind the data and pass
together, and nothing is on the air until they are answered. Smaller grants to more phones break that up. A real access
point has a queue for each direction, so the gain may be smaller there.

## What the slowest writes waited for

Of the slowest 14 writes in that run, 13 came in the first 5.5 s, while outboxes were being stamped. Most spent about 35 ms on the
way up, 20 to 33 ms held for keepers, and about 35 ms on the sync and the way down. The median write spent 15, 0 and 25.
The keepers' index is not paced, so the queue is longest just then. We made three changes.

- The hold is gone. Keepers need about 40 ms on a full channel, so it nearly always ran out.
- While keepers are behind, the window aims at a shorter queue.
- A few writes now go before the tail. One made just as the term opened had waited 0.4 to 0.7 s, and four such writes are half of the 1%.

## The sweep

A quiet 32-core machine, with six to eight drills side by side on 4 or 5 cores each. Ridgeback is the median of seeds 11 to 13, with the
worst in brackets. The others are one run each, and a blank is a run that we did not make or cut short. Unless a row says
otherwise, the window is adaptive with a target of 16 ms, and senders are as many as it has room for at 32 KB each.

| Setting | Ridgeback, s | Write p99, ms | `slow-channel`, s | p99 | `thin`, s | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| As released: grants of a third, 22 ms, each grant's own time | 19.5 (19.8) | 117 (293) | 159.9 | 249 | 33.1 | 89 |
| **Grants of a seventh**, about 8 KB at 20 Mbit/s | 19.0 (19.1) | 116 (117) | 160.4 | 286 | 35.9* | 84 |
| Grants of 4 KB | 19.3 (19.4) | 98 (101) | | | 34.9* | 86 |
| Grants of 16 KB | 19.4 (19.6) | 133 (180) | 159.9 | 453 | 31.8 | 106 |
| Grants of 32 KB | 21.2 (21.6) | 146 (153) | | | | |
| A fixed 80 KB, grants of 16 KB | 19.2 (20.6) | 119 (124) | 177.3 | 795 | 33.3* | 127 |
| A fixed 80 KB, grants of 8 KB | 19.0 (19.1) | 126 (129) | | | | |
| One sender | 21.0 (21.0) | 98 (98) | 160.3 | 134 | 42.4* | 96 |
| Two senders | 19.5 (19.6) | 131 (137) | 160.1 | 157 | | |
| Twice the senders, two grants each | 19.0 (19.1) | 116 (117) | | | | |
| A target of 11 ms | 19.3 (19.4) | 86 (94) | | | | |
| Each grant's own time, not the quickest of six | 19.5 (19.5) | 73 (79) | | | | |

\* From the second round, below.

- **The fixed cap** matches the window on the channel that it was chosen for. At 2 Mbit/s it is 11% slower, and writes wait about three times as long.
- **One sender** leaves the channel idle between pages, and in `thin` behind the one slow holder. It is best for writes at 2 Mbit/s, where no target needs that.
- **4 KB grants** put 0.8 MB more on the air, in headers.
- **Time trades against write latency** through the target, so the second round gave the two phases their own targets.

The second round had the three changes above, on seeds 21 to 23:

| Target, and while keepers are behind | Ridgeback, s | Write p99, ms |
| --- | --- | --- |
| As released | 19.7 (19.9) | 107 (124) |
| 16 and 16 ms | 19.5 (20.0) | 131 (140) |
| 16 and 8 ms | 19.5 (19.5) | 90 (114) |
| 20 and 12 ms | 18.9 (19.1) | 100 (105) |
| A fixed 80 KB | 19.3 (19.7) | 129 (150) |

We kept **20 and 8 ms**, since the first number seems to set the time and the second the p99. That pair was not in the sweep.
[The figures of 0.3.0](figures-0.3.0.md) have its times. `thin` was 2.8 s slower at 16 ms than as released, in one run of each.

Commit `4de1102` has the fixed cap and the other settings. There, `LIFEBOAT_TRIAL='{"Limit":81920,"Grant":16384}'` sets them for a drill.

## Noise

Drills on a busy machine took 50 s and more, so most ideas were first tried on a throwaway model: the real server and phones, the
radio's rules, and virtual time. It gave 19.2 s and 38.1 MB for the released code, and was about 0.5 s too hopeful about small grants.

- **The quickest of six.** With a random delay of mean 2 ms on every message, following each grant's own time took 23.0 s in the
  model, and following the quickest of six 20.5 s. A queue delays every grant, and noise only some.
- **The typical speed is now a mean.** A busy host reads most pairs of chunks together, so the median gap sank to its floor. One
  real run marked all 180 phones slow. With that delay in the model, 45 were marked under the median and 21 under the mean, where 20 are slow.
- **Gaps between a phone's answers say nothing.** The answer to one chunk queues behind the next chunk. Downloads are now
  timed whole, and only to choose keepers, since a phone that is slow to answer would otherwise get ever smaller grants.
- **Two ideas failed.** Spacing grants evenly in time gained under 0.1 s. Counting unpaced messages against the window lost 0.2 s.

## A rebuild that is killed halfway

The drill now counts what phones send on request, apart from all other traffic. `killed-halfway` fetched 0.5, 0.7 and 1.0 MB more
than the 34.0 MB of the same seeds left alone, which is 1.6 to 2.9%. The product needed no change. Transfers that were under way are lost, so the
share grows with the window: on a test link that took no time at all, it was 12% of a 1.6 MB rebuild, and 2% at 2 Mbit/s.
