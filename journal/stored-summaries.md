# Stored summaries

**The problem.** The board, the list of blood and the daily report each folded every chart ever written, after each start and each enrolment. The command line kept a second index of its own.
At 17 million events on two busy cores, the first board after a kill took 40 s, the blood 28 s and the report 140 s, in up to 691 MiB.

**The decision.** Three followers keep summaries on disk: of the board, of blood, and of every patient. They share one mechanism, in `service/cases`. [The manual](bounded-reads.md#exports-gaps-and-long-charts-measured) has the figures.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where are they kept? | Pebble; fixed shards; sorted tables | Sorted tables in the file cache, in `format/sorted`. That cache already encrypts and has a twin in memory for power cuts. Fixed shards would nearly all be rewritten at each save. Only the tables were built, so there is no figure for the others. |
| What has changed since a save? | A version for each chart; a mark of the pages | A mark. Versions take memory for every chart, and mean nothing after a restart. Whole pages cost one hash in all, so a mark grows only with the terms. |
| What does a summary depend on? | One list of site facts for all; what each fold asked | What it asked. The old list had a count of enrolments in it, which is why each one cost everything. A new phone is a fact that nobody has asked for. |
| Can a change of wards or drugs reach old charts? | Trust that it cannot; withhold those facts | The report and blood are folded without them. The board has them, and assumes only that they put nobody on it. |
| How is another release noticed? | A constant; the version; the executable | A hash of the executable's start, which has the linker's build ID. Nobody has to remember it. Every upgrade therefore costs a whole fold. |
| One follower or three? | | Three. The board's fold skips the routine care of those who have left, so a first board does not wait for the report. Each changed patient is folded twice. |

## What each change gave

| Change | Before | After |
| --- | --- | --- |
| Stored summaries, at 17M: the first board; report; blood, in seconds | 40; 140; 28 for all units | 2.8 to 4.9; 0.7 to 1.0; 0.4 to 0.6 for those in stock |
| One standing for every row when nothing is missing, together with the ledger's own index of spellings: CPU seconds of the first board | 4.6, at 17M | 0.1, at 67M |

Those last two were not timed apart. A board whose spellings were already indexed still took 4.0 CPU seconds, so most of the gain is the first's.
One written-off phone had been enough to make the server read every row's chart again, only to learn that it lacked nothing.

## Wrong guesses

- I took any mark that was ahead of the ledger for lost history. But after a power cut the newest pages are absent until they are decoded again, and a partial read in that moment threw away every summary. A read now waits for the decoding.
- I meant not to store the board's rows, since those in care are few. Folding 1,035 of them takes 4 CPU seconds, which alone misses the target.

## What is still missed

- A restart after every patient was written on folds them all, in 2.9 s. So does a partial board before the phones are heard, since no dose is then known to be due.
- The first fold at 67M peaks at 411 MiB, against a target of 300. The list of charts that are due is in memory, and is longest for blood.
- Damage to one block discards that follower's summaries, and not only the block's.
- A blank server's board, and the effect on a rebuild's time, were not measured. The unasked work starts 15 to 30 s after a rebuild ends, or once the history has stood still for 15 s.
- One of two first folds at 67M ended with the benchmark's connection closed. The script then kept no log of the server, so the cause is not known. It prints a crash now.

## Checks

`TestStoredAnswersEqualAFreshFolds` follows a real site through late stamps, merges, a revocation, changes of zone, drugs and wards, a restart and a rebuild with holes.
After each it holds the running index, the disk after every write, and a damaged disk to a fresh fold. It does not revoke a server, or hold entries back for their order.

## Reads after a restart, measured for 0.7.0

The server had two cores of a shared machine, at a load of about 100 on 32, and a warm page cache. Both sites have about 1,030 patients in care.
Times are in seconds. A range is of three restarts, and any other figure is of one run. The console makes the same requests.

| | 1M events | 67M events |
| --- | --- | --- |
| From `kill -9` until the server has a term, with no phone awake | 2.3 to 2.5 | 1.8 to 2.9 |
| Then the first board | 0.06 to 0.09 | 0.06 to 0.11 |
| Or the first daily report | 0.13 to 0.20 | 0.32 to 0.40 |
| Or the first search by name | 0.15 to 0.24 | 0.26 to 0.35 |
| Or the blood in stock | 0.04 to 0.07 | 0.04 to 0.09 |
| The first board, and then the report, if every patient was written on just before the kill | | 2.9; 1.8 |
| `lifeboat report` | 0.19 | 0.38 |
| The board again | 0.09 | 0.06 |
| The board after an enrolment in a new, empty ward | | 0.07 to 0.14 |
| The board after a full ward gains its first phone | 0.31 | 0.44 to 0.74 |
| Every unit of blood ever received | 0.10, for 1.8 MB | 2.8, for 118 MB |
| The first part of a question about one drug in one hour | 1.3 | 1.8 |
| Peak memory in all those, MiB | 78 | 247 |

| With no summaries | 1M events | 67M events |
| --- | --- | --- |
| The first `board?partial`, of the charts that were written on last | 3.7 | 4.5 |
| CPU seconds for the whole board; the blood; the report | 10; 1; 10 | 527; 124; 699 |
| Peak memory, MiB | 142 | 411 |
| Size of `summaries/`, MiB | | 224 |

```sh
go run ./internal/harness/drill/grow/site -dir long -events 67000000 -url https://127.0.0.1:7443
taskset -c 0,1 bench/reads.py ./lifeboat restart long/server --kit "$PWD/long/kit"
```
