# The charts in use, before the history

## The problem

A blank server served a chart only when no unfetched page could hold any of it, and a plain read wanted every body. So the wards' wait grew with the mission.
The drill hid that: it counted a chart from when the server held its positions, not from when the API would give it.

## What the patients in care need

Counted from the drill's generator, seed 1, 180 phones:

| | 3 days | 6 weeks |
| --- | --- | --- |
| Pages | 76 | 1,028 |
| Patients in care | 535 | 534 |
| Their records; the essential ones | 226,621; 15,076 | 253,727; 16,637 |
| Pages with an essential one | 76 | 213 |
| Pages since admission: median, 90%, 99%, most | 7, 31, 75, 75 | 8, 39, 135, 231 |

A directory alone leaves 213 pages' essentials to fetch: about 16 MB, or 8 s on top of the outboxes, for 1.6 MB of bodies that are wanted. One stay as long as the mission
would need every page. So a snapshot is needed, but only of the long tail: the newest pages are dense with patients in care, and must come anyway.

## Choices

| Question | Chosen | Instead of, and why |
| --- | --- | --- |
| The directory's form | Volumes of 16 pages that never change: a 32-bit tag and a mask for each chart | One list with counts and heads, sent as changes. A statement about fixed positions cannot go stale, so late tails, forks and write-offs need no rule. Counts add nothing once the pages are known. Not built. |
| The tag | 32 bits, of the key as it is compared | At 24 bits about 1% of charts would list false pages at six weeks (estimated). With the raw key, another spelling of a wristband would get "no record". |
| How a snapshot crosses | Whole, to a thirty-second of the phones at each page | Changes would halve about 8 KB a page (estimated), beside the 410 KB of the page. |
| Its entries | Essentials, moves and acknowledgements | What the app keeps for another ward. That kept nearly every dose: 743, 510 and 324 KB at 16, 24 and 31 pages behind, against 211, 153 and 90 KB. |
| Doses between the snapshot and the last four hours | The chart says that they are unknown, and shows nothing due | A day's pages whole is 10 MB. Leaving the fold alone would show an eight-hourly drug as overdue. |
| Which charts | Those in use that the newest 16 pages name | Carrying over the last snapshot's: charts that nobody closes piled up, to 439 KB at three days, against 242 KB. |

## Measured

One run each, on 12 cores that were shared (load 30 to 90 on 32), while other work on the transfers was landing. Ten days is `six-weeks` with 4 million events in 240 hours and seed 5.

| Case | Charts in use | Note |
| --- | --- | --- |
| Ten days, with the directory stuck at its first 32 pages | 34.9 s | A fault, below |
| Ten days, with the directory not consulted | 22.0 s | The same build and site as the 12.4 s below |
| Ten days | 14.1 s; 12.4 s | The second reads blood units at a glance. Parts: 193 + 161 KB, back 0.8 to 1 s after the term opens. |
| `ridgeback-wifi` | 13.0, 19.6 and 20.5 s; 12.9 s | The last with the glance. Parts: 59 + 242 KB, 1.0% of what is fetched. |
| `ridgeback-sd-card` | 10.5 s | |
| `night` | 5.5 s | It took a sync period while early charts waited for the roll call. |
| Six old charts of 3 to 5 hours, opened 14 to 39 s into the ten days' rebuild | 1.3 to 2.1 s | Plain reads, complete |

The 9 s aim for `ridgeback-wifi` is missed. The last outbox is in at 9.2 to 9.7 s, and a chart cannot have its last four hours before that. The pages that were still lacking then took
1.4 s, and the drill's 32 reads 1.7 s. In one run ten pages' essentials waited 6 s while older pages came; the cause was not found. Six weeks was not run here: its volumes would add 0.65 MB.

Making a snapshot takes 3 to 5 s of one worker on that machine, once in 16 pages, mostly in folding patients. Routine airtime was 25% to 35% in these runs (54% in one at a load of 130), too noisy to show a cost that should be under one point.

## What went wrong

- **Terms overlap in time.** "Recent" was first everything after the newest old page. The simulator found a forked term, earlier by position and later by the clock, whose holes were then passed as old. Each term is now judged by itself.
- **Written-off positions** were excused, as they are for a complete chart, while the answer still said that every essential record was there. The simulator found that too. The answer now says so.
- **The press never caught up.** Phones were served only when the parts matched the newest plan, and in a fast history the plan moved on during each making. They now wait for one making at most.
- **The ledger had its own order,** with all essentials before any bodies. The planner's order was right, and the recent pages still came last.
- **One read took 7 s.** A long stay names hundreds of blood units, and each took two turns on the server's busy thread.
- **Every index can be back without the essentials.** The snapshot was then not asked for.
- **The drill took a slow read for a held one,** and said 26 s where the chart had been ready. Its reads are no longer held.

## How it is checked

The simulator opens a chart at every change of a server's standing. One that is served early must be in order, and have every essential event and every one since its stated time, of all that the heard phones hold.
About 360 drawn schedules after a long past passed. Three planted faults (a volume that omits pages, a snapshot that omits entries, recent holes ignored) failed 10, 8 and 6 of 24.
