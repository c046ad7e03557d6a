# The figures of 0.7.0 and 0.8.0

This was `docs/performance.md` when 0.8.0 was released. Its drill's phones ran no app, and so took less air. Its times do not compare with [today's](../docs/performance.md). The commands are those of that release.

A blank server on 2 cores and a cable gets 1.3 million events back from 180 open phones over one emulated 20 Mbit/s Wi-Fi channel, while staff write 60 times a second. That is `ridgeback-wifi`, and [the other scenarios](../bench/README.md#the-scenarios) vary it.

A server is *settled* when it has every event and the outage's writes are safe. *Charts* is the wait until every patient in care can be read. A *roofline* is the least time that the air or the cores allow for 0.7.0's bytes and work.
[The drill](../internal/harness/drill/doc.go) defines each measure.

![The slowest of three rebuilds: the backlog is safe by about 7 s, the essentials are in by 11 s, and all events by 22 s](rebuild-0.7.0.svg)

A cell is the median of three runs with the worst in brackets, or else lists every run. Times are in seconds.

## 0.8.0

Only two drills were timed again. They lost no write, but **an outage takes more air than in 0.7.0, and charts come later**. The two columns are from different machines of one kind. [The journal](cost-of-the-fixes.md) has the method and every run.

| Case | Measure | 0.7.0 | Now | Target | Verdict |
| --- | --- | --- | --- | --- | --- |
| `tent-is-hit` | Writes lost for good | 0 (0) | 0 (0) | 20 | Met |
| | To copied, p99 | 0.52 (0.52) | 0.56 (0.78) | 2 | Met |
| | To seen, p99 | 1.5 (1.5) | 1.5 (1.7) | 2 | Met |
| | The outage's share of the air | 0.50 (0.50) | 0.57 (0.64) | 0.6 | **Missed** once |
| `ridgeback-wifi` | To copied; to seen, p99 | 0.67 (0.68); 1.6 (1.7) | 1.1 (1.4); 1.9 (2.9) | 2; 2 | Met; **missed** once |
| | The outage's share of the air | 0.57 (0.59) | 0.71 (0.72) | 0.6 | **Missed** |
| | Settled | 21.0 (21.1) | 22.2 (22.3) | 18 | **Missed** |
| | Charts | 8.5 (8.6) | 11.0 (11.5) | 4.5 | **Missed** |
| | To stamped, p99 | 2.3 (2.4) | 2.5 (3.0) | 1 | **Missed** |
| | To safe, p99 | 2.7 (2.8) | 2.9 (3.6) | 3 | **Missed** once |
| | Server's CPU; memory, MiB | 18.4 (19.4); 319 (344) | 23.6 (25.0); 348 (361) | | |
| | To safe in the 10 s before the fault, p99 | 0.50 (5.6) | 8.1 (8.2) | | The cause is not known |

## 0.7.0

**The plot, and the rest of this page, are of 0.7.0**, verdicts included. Every drill that finished kept every promise.

| Case | Measure | 0.6.0 | 0.7.0 | Target | Verdict |
| --- | --- | --- | --- | --- | --- |
| `tent-is-hit` | Writes lost for good | 6,427 (6,445) | 0 (0) | 20 | Met |
| | To copied; to seen, p99 | | 0.42 (0.44); 1.5 (1.5) | 2; 2 | Met |
| | The outage's share of the air | | 0.51 (0.51) | 0.6 | Met |
| With 30 native phones | Writes lost for good | | 0 (0) | 20 | Met |
| | The outage's share of the air | | 0.54 (0.61) | 0.6 | **Missed** once |
| `two-days-dark` | Writes lost for good | 74,892 (74,989) | 0 (0) | 20 | Met |
| | Settled | 69.9 (74.5) | 39.6 (40.7) | 34 | **Missed**; roofline 27 |
| | Charts | 44.8 (51.2) | 39.6 (40.5) | 15 | **Missed**; roofline 14 |
| With 30 native phones | Writes lost for good | | 0, 0 | 20 | Met, on two seeds |
| `ridgeback-wifi` | Settled | 25.0 (25.2) | 21.5 (21.6) | 18 | **Missed**; roofline 18.8 |
| | Charts | 10.6 (11.2) | 9.1 (12.2) | 4.5 | **Missed**; roofline 6.3 |
| | To stamped, p99 | 3.4 (3.9) | 2.6 (2.6) | 1 | **Missed**; roofline 1.5 |
| | To safe, p99 | 6.5 (6.9) | 3.2 (3.3) | 3 | **Missed**; it follows the stamp |
| | Encryption's cost to settling | | 0.9% (1.4%) | 2% | Met |
| With no native phones | Settled | as above | 25.4 (25.4) | quicker | **Missed**; the air is nearly full |
| `no-limit` | Settled | 7.7 (7.9) | 4.5 (5.8) | 5.5 | **Missed** once; roofline 4.2 |
| `ten-times`, 4 cores | Settled; charts | 49.4; 32.2 | 37.0; 32.8 | 30; 12 | **Missed**; rooflines 32; 11 |
| `ten-times`, 8 cores | Settled | 43.1 | 35.8 | 20 | **Missed**; roofline 23 |
| | The loop's CPU | | 18.8 | 8 | **Missed**; stamping needs 4 |
| `phones-5000` | The loop's busiest minute | | 33% | 30% | **Missed** |
| 500 writes a second | To safe, p99 | 36.7 (44.6) | 1.4 (2.2) | 0.5 | **Missed**; the air is 96% full |
| After an overload | Until no write takes over 1 s | 45 (48) | 5.5, 16.4 | 5 | **Missed** |

The journal derives the rooflines for [Ridgeback](staff-first-on-the-air.md#rooflines), [a long outage](backlog-in-place.md#the-roofline) and [ten times the site](ten-times-judged.md#where-it-stands).

On 0.8.0, old notes were decoded last. On `no-limit` that ended at 10.4 s (10.5), and an old chart's first read took up to 3.3 s. On `ten-times` with 4 cores, those were 49.5 s and 3.9 s.

With 2,000 phones and no server, writes were copied within 1.6 s at p99, but **took 37 s to be seen** on colleagues' phones.

## Worse than 0.6.0

| Case | Measure | 0.6.0 | 0.7.0 |
| --- | --- | --- | --- |
| `two-days-dark` | To stamped during the rebuild, p99 | 9.7 (10.7) | 22.0 (23.6) |
| `no-limit` | Charts | 4.4 (4.5) | 8.7 (10.3) |
| | To stamped, p99 | 0.55 (0.66) | 1.5 (3.3) |
| | Server's memory, MiB | 345 (385) | 375 (446) |
| `ridgeback-wifi` | Server's memory, MiB | 244 (252) | 293 (329) |
| With no native phones | Charts | as above | 10.8 (14.0) |
| `far-annex` | Charts | 4.0 | 4.3 |

Ridgeback's charts also vary more than they did, and with no native phones it settles 2% later. Every server stayed within its scenario's memory.

## Other comparisons

With real phone processes and the kernel's TCP on ns-3's Wi-Fi, Ridgeback settled in 23.6 s (24.3), against 27.3 (27.8) for 0.6.0. Both took about 10 to 12 s to stamp at p99, far longer than in the drill. Those phones had just started, and shared five cores: [a program's first write](bugs/R22-slow-stamps-on-real-tcp.md) can take 2 s of one.
ns-3 fell behind real time in two of 0.6.0's runs, which probably overstates the gain. An earlier run of 0.7.0, in which it also fell behind, took 39.7 s. No judge runs there, and phones cannot reach each other.

[Tuned CouchDB](../bench/README.md#baselines) put 182 MB on the air for `ridgeback-wifi`, against Lifeboat's 32.5. Its one run took 197 s on a busy host, of which 94 s were airtime.

## A restart on a long history

Each cell is the worst of three restarts after `kill -9`, on two cores, by `bench/long_history.py`. The targets are for 67 million events. [That column](long-history.md#a-restart-measured-for-070) is of a build before `a132aad1`, with its reads on a loaded machine. 0.6.0's is older still.

| Events | 1M | 17M | 67M | 0.6.0 at 67M | Target | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| To the first stamp | 0.15 | 1.4 | 0.89 | 12.5 | 0.5 | **Missed**; opening alone takes 0.35 |
| Then the board | 1.4 | 1.6 | 2.0 | 305 in all | 2 in all | **Missed** |
| Then the daily report | 1.0 | 2.8 | 3.8 | 1,322 | 2 | **Missed** |
| Then the blood in stock | 0.7 | 1.3 | 5.9 | | 2 | **Missed** |
| Peak memory, MiB | 108 | 242 | 355 | 2,420 | 300 | **Missed** |

By the bytes read, a cold cache on a 30 MB/s card would add up to 0.7 s to the first stamp, and 4.2 s to the board at 17M.

[One rebuild of 67 million events](charts-in-a-long-rebuild.md#the-whole-rebuild-measured-for-070), also on an earlier build, missed its targets. It took 1,063 s and 976 MiB. Its charts took 260 s, probably from a fault in the drill that has since been mended.

## The app's screens

`web/test/speed/screens.js` opened seven screens five times each, in English and Arabic, at Ridgeback's size and with the processor slowed over four times. The target of 200 ms is **missed** by these, and met by the rest in every run.

| Screen | Median (worst), ms |
| --- | --- |
| A chart, in English; in Arabic | 104 (247); 245 (288) |
| The ward, in Arabic | 115 (238) |
| The flowsheet, in English | 92 (821) |

## Not run

These were not timed for 0.7.0 or since: 150 million events, the commit `first-rebuild`, `six-weeks`, and the scenarios that this page does not name. So we have not shown that none is over 5% slower.

These slow cases were seen [on 0.5.0](figures-0.5.0.md), and may remain:

- With 2,000 nearly full phones, the backlog took minutes to be safe, and the server reached 3.4 GB. [A later run](bugs/R13-nearly-full-phones-stall-the-server.md), with under a third of the history, took 186 s and 969 MiB.
- The charts at six weeks once came three times as late as usual.
- A large site's first shares would take half an hour. Its snapshot takes a minute or more, and a stopping server waits for it.

## Method

```sh
git worktree add ../before 59229fb && (cd ../before && go build -o lifeboat ./cmd/lifeboat)
export TMPDIR=/dev/shm SEEDS="84401 84402 84403" BASELINE=../before/lifeboat
taskset -c 0-7 bench/figures.sh ridgeback-wifi no-limit tent-is-hit
```

Drills ran side by side, each on 4 to 16 cores of its own, on virtual machines of 32 AMD EPYC cores with no other work. Their disks were in memory, with each scenario's delay for syncs. Nothing was tuned on these seeds. No real radio or phone was measured.

| Commit | Figures |
| --- | --- |
| `31cedf25` | All that are not below |
| `c6c154b8` | `ten-times`, restarts, screens, CouchDB |
| `1fa978e0` | `phones-5000`, from before large sites' phones were shared among hubs |
| `a132aad1` | `tent-is-hit` with 30 native phones |
| Several of those | `two-days-dark`, 500 writes a second, the overload |

0.6.0 is `59229fb`, and had the same seeds, except for `ten-times`. For Ridgeback and `tent-is-hit` the two took turns on the same cores. For `no-limit`, `ten-times` and one seed of `two-days-dark`, they had different machines of the same kind.
[The journal](figures-0.7.0.md) has every run, including those that ran out of time.
