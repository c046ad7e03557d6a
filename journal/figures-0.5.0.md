# The figures of 0.5.0

These were in `docs/performance.md` until 0.7.0, and the targets of that release were set from them. The commands are those of 0.5.0.

## Targets

Each cell is the median of three runs, with the worst in brackets. Every drill judged every promise, and all held; no judge runs on ns-3.
[The scenarios](../bench/README.md#the-scenarios) says what each case is.

| Case | Measure | 0.4.0 | 0.5.0 | Target | Verdict |
| --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi` | Settled, s | 26.0 (26.1) | 24.8 (24.8) | 25 | met |
| | Charts in use, s | 12.6 (13.5) | 10.8 (10.9) | 9 | **MISSED** |
| | Every write to stamped, p99, s | 5.9 (6.3) | 3.0 (3.2) | 4 | met |
| | Every write to safe, p99, s | 8.3 (8.6) | 6.2 (6.8) | 10 | met |
| | A write with no backlog to stamped, p99, ms | 203 (241) | 143 (313) | 120 | **MISSED** |
| | Server's memory, MiB | 259 (314) | 246 (267) | | |
| The same site on ns-3's Wi-Fi | Settled, s | 26.1 (26.6) | 25.6 (25.8) | 24 | **MISSED** |
| | Every write to stamped, p99, s | 5.7 (5.8) | 3.1 (3.6) | 4 | met |
| | Every write to safe, p99, s | 8.2 (8.5) | 6.4 (6.8) | 10 | met |
| `ridgeback-wifi-deep-doze` | Settled, s | 28.8 (29.4) | 27.0 (27.8) | 28.6 | met |
| | A write with no backlog to stamped, p99, ms | 497 (516) | 1,222 (1,266) | | **worse** |
| `ridgeback` | Settled, s | 19.5 (19.6) | 19.1 (19.2) | 21 | met |
| | A write with no backlog to stamped, p99, ms | 197 (223) | 235 (384) | | **worse** |
| `ridgeback-sd-card` | Settled, × `ridgeback` | 1.06 (1.11) | 1.08 (1.10) | 1.3 | met |
| `slices-only` | Settled, s | 20.5 (21.2) | 9.42 (10.4) | 9.4 | **MISSED**, narrowly |
| `slices-120-phones` | Settled, s | 17.2 (18.6) | 6.7 (7.1) | 9.2 | met |
| `one-access-point` | Settled, s | 3.5 (3.5) | 3.5 (3.6) | | |
| `six-access-points` | Settled, × that | 1.85 (1.98) | 1.51 (1.59) | 1.3 | **MISSED** |
| | Charts in use, s | 4.5 (4.9) | 5.2 (5.5) | | **worse** |
| `holder-cut-off` | Settled, s | 4.1 (4.5) | 4.4 (4.5) | | |
| `holder-fades` | Settled, × that | 1.03 (1.05) | 0.98 (1.04) | 1.2 | met |
| `no-limit` | Server's CPU, s | 17.2 (18.6) | 18.3 (19.7) | 0.65 × 0.3.0's | **MISSED** |
| | Settled, s | 10.5 (11.2) | 10.2 (11.2) | | |
| `far-annex` | Settled, s | 4.6 (4.7) | 4.1 (4.7) | 3.4 | **MISSED** |
| `mostly-slow` | Settled, s | 8.2 (8.7) | 8.5 (8.8) | 5.9 | **MISSED** |
| `ten-times`, 4 cores | Settled, s | not run | 74, in one run | 25 | **MISSED** |

The targets in seconds come from ratios: 1.5 × the floor with deep dozing, 2 × for slices, and 1.25 × the rooflines below for the last two small sites.

## Six weeks

Three runs of commit `06ac4f9`, each on its own virtual machine of 8 cores, on seeds 9902 to 9904. Every promise held, and each rebuild matched its checkpoint. No older build ran in turn with them.

| Measure | Now | Target | Verdict |
| --- | --- | --- | --- |
| Settled, × the floor | 0.91 (0.91): 223 s (224) | 0.95 | met |
| Charts in use, s | 11.6 (37.2) | 15 | **MISSED** in one run; we have not found why |
| Every write to safe, p99, s | 5.5 (5.6) | 10 | met |
| Server's memory, MiB | 528 (552) | 600 | met |

[How many phones are enough](keeping-shares.md#how-many-phones-proved-enough) has rebuilds from the night shift and from k phones. [Reads](bounded-reads.md#exports-gaps-and-long-charts-measured) has the board, the exports and the reports at this size.

## What is behind the misses

- **On Wi-Fi the air is full.** Fast phones' large turns take 16.8 s and their small ones 2.4 s, the 20 slow phones take 4.4 s, and it is idle for 1.2 s. On ns-3, one station moves the same bytes in bulk in 16.3 s.
- **The charts in use wait for the outboxes**, which with the handshakes end at about 8 s. Then come the last of their pages, and the reading.
- **A live write waits for keepers** to get the index of the backlogs that were stamped before it. That [saves about 0.7 s](the-first-ten-seconds.md#live-receipts-wait-for-keepers-after-all) of the rebuild.
  It is the likely cause of both worse rows for such writes, since a dozing keeper answers late.
- **`slices-only`** leaves the air idle for 2 s, and its backlog is safe about 2 s after the last event is in.
- **Six access points** are idle for two fifths of the time, while the pacer finds them.
- **With no limit** the server's two cores are the bottleneck. [Decoding and the backlog alone](large-site-cpu.md#the-roofline) cost about as much as the target. CPU figures vary twofold among our machines.
- **`far-annex`** has a roofline of 2.7 s: 8.3 MB on both channels at once take 2.2 s, after four round trips of 120 ms to connect, report and ask.
- **`mostly-slow`** has a roofline of 4.7 s by its bytes. With the slow phones' turns, the air is busy for over 6.5 s.
- **`ten-times`** was bound by the server's one loop, and by tiny requests.

[The baselines](../bench/README.md#results) have CouchDB. The journal has [other ways back](other-ways-back.md), such as a USB copy or a restart, and [other rates and shares of slow phones](figures-0.4.0.md#other-conditions), which were last timed on 0.4.0.

## Other slow cases

These were seen on 0.5.0 or earlier, and have not been timed since.

- With budgets of 2 MB, the 2,000 phones of `ten-times` are nearly full. The backlog took 94 s to be safe in one run and over 140 s in another, and the server reached 3.4 GB. One cause has been mended since.
- A site whose phones are really full crawls: the history of `judged-too-soon` took from two to twelve minutes to play.
- A first sync of 2,000 phones that are all [due their shares](../docs/internals/design.md#shares-and-room) would take about half an hour.
- A phone keeps its whole outbox in memory, about 870 MiB for 500,000 writes.
- A large site's snapshot takes a minute or more to make, and a server that is told to stop waits for it.

## Method

```sh
git worktree add ../before ede3112 && (cd ../before && go build -o lifeboat ./cmd/lifeboat)
export TMPDIR=/dev/shm SEEDS="9921 9922 9923"
BASELINE=../before/lifeboat taskset -c 0-7 bench/figures.sh   # the table of targets, but for ns-3 and ten-times
SEEDS="9902 9903 9904" bench/figures.sh six-weeks
```

| What | How |
| --- | --- |
| Commits | `ede3112` and then `e19739b`, on the same machine and the same scenario file. `ten-times` is of `06260a7`, on 8 cores of a heavily loaded machine. |
| Seeds | 9921 to 9923, on which nothing was tuned. |
| Machines | Each pair of runs had a virtual machine of 8 AMD EPYC cores to itself. The server is pinned to 2 of those, which the phones may also use. |
| Disk | tmpfs. Each scenario sets the delay of the server's syncs. |
| Channel | [Emulated](../internal/harness/drill/scenario/doc.go), and [checked against ns-3](hard-drill.md). No real radio or phone was measured. |
| ns-3 | 180 phone processes and the kernel's TCP across ns-3.37's 802.11n in real time, with no dozing. Three machines each ran the same site and radio seed. It was over 5 ms late for at most 0.7% of a rebuild. Its harness is not in this repository. |
