# The figures of 0.3.0

This was `docs/performance.md` when 0.3.0 was released. Its channel charged only for bytes, and its drill steered the live writes, so its times do not compare
with [today's](../docs/performance.md). [The harder drill](hard-drill.md) says why. The commands are those of that release.

A blank server on 2 cores gets 1.3 million events back from 180 phones in 19.1 s, over one 20 Mbit/s channel. The *floor*
is the time that one `xz -6` copy of the same events (the *reference size*) would take on that channel, which is also 19.1 s.

The backlog is the 72,000 writes that phones took while there was no server.

## Targets

Three runs of each case, on 0.3.0; [Method](#method) gives the commits. Every drill also checked every promise, and all held.
[The drill](../internal/harness/drill/doc.go) defines the measures.

| Case | Measure | Target | Median | Worst | Verdict |
| --- | --- | --- | --- | --- | --- |
| `ridgeback` | Rebuild, × the floor | 1.35 | 1.00 (19.1 s) | 1.02 (19.5 s) | met |
| | Essentials, × the floor | 0.6 | 0.46 (8.8 s) | 0.48 (9.2 s) | met |
| | Bytes, × the reference size | 1.15 | 0.80 (38.2 MB) | 0.82 | met |
| | A live write to stamped, p99 | 100 ms | 92 ms | 98 ms | met |
| | Backlog safe | 60 s | 22.0 s | 22.6 s | met |
| | Server's memory | 400 MiB | 238 MiB | 251 MiB | met |
| `killed-halfway` | Fetched twice | 5% | 1.7% | 2.3% | met |
| `night` | Rebuild from awake phones, × the floor | 1.5 | 0.79 (13.9 s) | 0.80 (14.1 s) | met |
| | From every phone that comes back | none | 13.9 s | 14.1 s | |
| `thin` | Bytes, × the reference size | 1.4 | 0.91 (37.1 MB) | 0.92 | met |
| `slow-channel`: 2 Mbit/s, 5% loss | Rebuild, × the floor | 1.5 | 0.90 (160 s) | 0.91 | met |
| | Bytes, × the reference size | no collapse | 0.81 | 0.81 | met |
| `no-limit` | Rebuild | 5 s | 4.4 s | 4.9 s | **MISSED** in two [other runs](#other-runs) |
| | Events a second | 250,000 | 296,000 | 269,000 | **MISSED** in those too |
| `usb-copy` | Rebuild, outboxes included | 8 s | 5.4 s | 5.4 s | met |
| `restart` | The same | 8 s | 4.8 s | 4.9 s | met |
| `restart-at-once` | The server can stamp | 3 s | 1.6 s | 1.6 s | met |
| | Every phone's outbox is in | 3 s | 1.8 s | 2.0 s | met |
| `ordinary-day` | Share of the airtime | a third | 29% | 31% | met |
| `charts` | A 2,000-event chart, p99 | 50 ms | 33 ms | 47 ms | met |
| | The same, while a 100,000-event chart is read over and over | no stall | 83 ms | 103 ms | no stall, but over 50 ms |

The aim of beating tuned CouchDB 20 times over is also **missed**. [The baselines](../bench/README.md#results) have those figures, which are from an earlier version.

### What is behind the misses

- **Live writes have no margin.** Their p99 passed 100 ms in one run each of `night`, `restart` and `killed-halfway`, and has in `ridgeback` [on a slightly earlier build](busy-server.md#the-release-against-020).
- **With no bandwidth limit** the server is CPU-bound: it used 8.4 s of CPU in 4.4 s on two cores, so its time follows the machine's speed. Decoding pages
  is the largest part, which is [the price of fewer bytes](rebuild-speed.md#with-no-bandwidth-limit) on a real channel.

## Other figures from the same runs

Each cell is the median, with the worst run in brackets.

| Case | Rebuild, s | Backlog safe, s | On the air, MB | Live write p99, ms | Server CPU, s | Server MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `ridgeback` | 19.1 (19.5) | 22.0 (22.6) | 38.2 (39.0) | 92 (98) | 15.4 (20.0) | 238 (251) |
| `night` | 13.9 (14.1) | 14.8 (15.1) | 31.4 (31.6) | 92 (109) | 10.6 (10.9) | 190 (204) |
| `thin` | 31.4 (34.7) | 44 (50) | 37.1 (37.8) | 89 (98) | 23.2 (23.3) | 248 (252) |
| `slow-channel` | 160 (161) | 166 (167) | 35.8 (35.9) | 136 (141) | 31.6 (32.0) | 203 (203) |
| `no-limit` | 4.4 (4.9) | 6.6 (6.7) | 36.8 (36.9) | 185 (194) | 8.4 (9.2) | 300 (305) |
| `usb-copy` | 5.4 (5.4) | 8.8 (8.9) | 5.8 (5.9) | 106 (135) | 9.2 (9.3) | 261 (282) |
| `restart` | 4.8 (4.9) | 8.2 (8.2) | 5.7 (5.8) | 82 (113) | 2.7 (2.7) | 226 (227) |
| `restart-at-once` | 1.8 (2.0) | 1.9 (2.1) | 0.5 (0.7) | 682 (894) | 0.7 (0.9) | 97 (121) |
| `synthea` | 1.3 (1.4) | | 1.25 (1.25) | | 0.8 (0.9) | 89 (93) |
| `far-annex` | 10.6 (12.2) | 11.9 (13.5) | 9.1 (9.2) | 165 (165) | 4.5 (4.6) | 152 (157) |
| `mostly-slow` | 12.0 (12.8) | 13.1 (13.9) | 9.2 (9.2) | 125 (137) | 4.8 (4.8) | 146 (149) |
| `slices-only` | 30.7 (31.2) | 126 (141) | 12.2 (12.3) | 87 (90) | 50.6 (51.8) | 216 (236) |
| `ten-times` | 41.9 (42.8) | 57 (69) | 427 (428) | 291 (293) | 147 (149) | 1,225 (1,226) |
| `ten-times-no-limit` | 67.7 (69.9) | 102 (108) | 447 (448) | 346 (349) | 133 (133) | 1,183 (1,195) |

- **`thin`** takes twice its floor, because one 2 Mbit/s phone alone holds a ward's history. It ends with gaps, which
  are listed. Its sleeping phones wake 900 s after the server starts, and are in by 905 s.
- **`night`** ends at `caught-up`, since 30 phones stay away.
- **`killed-halfway`** restarts the server on its own disk, and is then whole in 7.9 s (8.0), with a write p99 of 79 ms (84). Its two starts fetched 34.5 to 34.7 MB together,
  against 33.9 to 34.0 MB for `ridgeback` on the same seeds.
- **`synthea`** plays 17,432 FHIR resources that our generator did not make, in Ridgeback's site. They take 1.36 times their
  reference size, and half of that is not events. Its floor is only 0.37 s, and 0.9 s passes before the server opens its term.
- **Three awkward sites** have 60 phones and 324,000 events, and none comes near its floor. In `far-annex` (3.1 s), 50 phones are 120 ms away. In `mostly-slow` (4.7 s),
  50 have 2 Mbit/s. In `slices-only` (4.7 s), custody is off and each phone keeps only what it touched.
- **A write becomes safe** in 340 ms (340) at p99 over the five minutes of `ordinary-day`. In `thin` it is 6 to 10 s, or more, since the
  measured stretch ends there.
- **Long charts are slow.** One of 100,000 events takes up to 1.5 s.
  `ordinary-day` reads ten charts a second, busy ones most often, and its p99 is 86 ms (89).

The journal has [the other commands](other-requests.md) and [the comparison with 0.2.0](busy-server.md#the-release-against-020).

## Ten times

2,000 phones, 13.1 million events and 600 writes a second. The fast-forward groups writes by phone, which makes
these pages about 4% smaller than real ones.

| Case | Measure | Target | Median | Worst | Verdict |
| --- | --- | --- | --- | --- | --- |
| `ten-times`: ten channels, 4 cores | Rebuild, × the floor | 2 | 2.15 (41.9 s) | 2.2 (42.8 s) | **MISSED** |
| | Server's memory | 2 GiB | 1,225 MiB | 1,226 MiB | met |
| `ten-times-no-limit`: 2 cores | Rebuild, × `no-limit`'s median | 12 | 15.3 (67.7 s) | 15.8 (69.9 s) | **MISSED** |

The target allows `ten-times` 39 s. The server used 147 s of CPU, which is 37 s of its four cores, and until the outboxes are in it
[holds the window down](busy-server.md#ten-times) for the sake of live writes. Essentials are in at 22.6 s (23.0). Routine
traffic took 64% (80) of the busiest channel's airtime just before the fault.

With no limit, pages arrive whole and wait to be decoded, so the essentials are not in until the end. That case ran while its machine was slowing: against the `no-limit` runs made just
after it, the ratio is 11.2. [Fleets](../docs/internals/testing.md#fleets) covers separate machines and larger sites.

## Method

```sh
SEEDS="9721 9722 9723" bench/figures.sh ridgeback
SEEDS="9711 9712 9713" bench/figures.sh                  # every target but ten times, in about an hour and a half
SEEDS="9711 9712 9713" bench/figures.sh far-annex mostly-slow slices-only
SEEDS="9701 9701 9701" SITES=sites bench/figures.sh ten-times
SEEDS="9501 9501 9501" SITES=sites bench/figures.sh ten-times-no-limit
SEEDS=9711 OUT=out bench/figures.sh ridgeback            # one run
bench/plot.py < out/ridgeback-9711.json > docs/rebuild.svg
```

| Cases | Commit | Seeds | Machine | Cores |
| --- | --- | --- | --- | --- |
| `ridgeback` | `af7ed48` | 9721 to 9723 | No other work | All |
| `ten-times` | `c27a2bb`, before a change to pacing on uneven links | 9701, three times | No other work | All |
| `ten-times-no-limit` | `af7ed48` | 9501, three times | Shared with other jobs | 22 |
| The rest | `af7ed48` | 9711 to 9713 | Shared with other jobs | Three side by side, on 7 each; `charts` alone on 4 |

| What | How |
| --- | --- |
| Machines | Virtual, with 32 AMD EPYC cores, Linux and Go 1.26. The server is pinned to 2 of its drill's cores (4 in `ten-times`), which the phones may also use. |
| Seeds | Nothing was tuned on them, though trials also used 9501. |
| Disk | tmpfs, with 5 ms added to each of the server's syncs. |
| Channel | [Emulated](../internal/harness/drill/scenario/doc.go), over loopback. No real radio or phone was measured. |
| Reference size | Estimated from a sample of the lines, except for `synthea`. `--exact-floor` compresses them all. |
| `charts` | `BenchmarkReads` in `internal/service/api`, with `-cpu 2`: the HTTP handler of a server with 1.2 million events, with no network. Each p99 is of 640 reads or more. |

### Other runs

These ran on the shared machine, and kept every promise. Its speed varied by the hour, which shows wherever CPU is the limit.

- **`ridgeback`** took 19.2, 19.1 and 19.8 s on seeds 9711 to 9713, with a write p99 of 83, 90 and 89 ms.
- **`no-limit`** took 6.0 s, on 11.5 s of CPU, in both of two later runs (seeds 9714 and 9715).
- **`ten-times-no-limit`**, on one build with trace output, took 45 s and then, an hour and a half later, 81 s.
- **`far-annex`** took 6.6 to 7.4 s when its three seeds were run again, and `mostly-slow` 11.4 to 12.6 s.
