# Soaking 0.7.0's engine

The aim was 100,000 fresh schedules on the released engine, in the idle time of one busy 32-core machine.

**It was missed on both counts.** Fewer were played, and some failed.

| Engine | First seed | Schedules | Failures |
| --- | --- | --- | --- |
| Four earlier builds | 3200000 | 20,834 | 7: N590, N592, N593 twice, N594, N595, and seed 3251702, which looked like N593 and passed after that fix |
| c6c154b8 and 7ce38d7f, which have one engine | 3350000, 3400000 | 19,640 | 1: N596 |
| 17aae483, the released engine | 3500000 | 36,800 | 4: N597, N598 and N599, which are open, and seed 3535903 |

Seed 3535903 is the judge's fault, and is not mended. `copies_settle` demands that every write is copied while there is no server, and looks for a server only before it begins to wait.
A standby took over a second later, so phones rightly stopped copying. Custody was off, so the writes stayed in the outbox. `views_settle` already looks again at each turn of its own wait.

## The cost of a schedule

The profile is flat. Checking signatures took 18%, the judge's reading of standings 21%, and allocation 14%.

| Build | CPU-seconds for seeds 1 to 12, in three alternate runs on one loaded core |
| --- | --- |
| Plain | 9.3, 8.4, 6.2 |
| `scripts/build-soak`, which remembers verdicts on signatures, and a judge that compares entries without allocating | 7.0, 7.2, 6.7 |
| That, with `-pgo` from `BenchmarkDrawnSchedules` and `GOAMD64=v3` | 6.8, 5.5, 5.4 |

The runs are noisy, and the profile was taken on those same seeds, so a quarter saved is the most that they show. The three builds gave the same traces for 25 seeds.
Halving the cost would have meant checking less.

How the soak is run mattered more. At idle priority on a full machine, one process of 32 threads took about 2 CPU-seconds a schedule, with the plain build.
One-thread processes of the last build took under 1. The likely cause is that the collector waits for threads that are not being run.

## Hand-written stories on other seeds

83 stories named no seed, and so had only ever been played one way. Each was played with seeds 3200000 to 3200029. 77 passed on all.
The other six missed only a line of their own, and broke none of the judge's promises.

| Story | Seeds of 30 | Why | Verdict |
| --- | --- | --- | --- |
| `checkpoints-of-a-fork` | 1 | The second server's three phones lacked some of the history. It said `gaps`, and so signed nothing. | The story's set-up |
| `kit-change-is-cut-short` | 5 | The three keepers were the three phones that the story cuts off, so the server rightly said `gaps`. | The story's set-up |
| `copies-that-are-locked-become-duty` | 2 | One holder connected late, and the author became the third keeper. | The story's set-up |
| `unanswered-write-behind-a-long-tail` | 5 | The outbox was taken in before the end of the tail, so the write got a second stamp. It is in the history once. | Allowed by invariant 5 |
| `copies-of-a-backlog-fill-the-room-there-is` | 11 | Two holders each had room for four of eight long writes, and took different ones. Two were copied where four could have been. The rest said `local`. | A small weakness, left |
| `keepers-that-fall-behind` | 1 | Four slow keepers confirmed at once, which raised the median that sets the server's patience. A write took between 1.5 and 1.7 s to be safe. | A small weakness, left |

One failing seed of each was read. With the one expectation left out, the first five passed on all 30 seeds. The stories themselves are unchanged.

The last could be mended by leaving out of that median the confirmations that come after a write is safe. That changes how a site behaves at its peak, so it needs the drill's figures first.

Later, every story was played with 20 more seeds, and six failed. That last one was fixed ([R35](bugs/R35-slow-keepers.md)). The first two now sync before they divide the site, and pass on 40 of 40.
`copies-go-to-a-small-ward-that-declined-a-photo` expected one write to be copied where it meant four. The third and fourth are as they were.
