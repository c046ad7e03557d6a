# The first rebuild, and what tuning bought

The tag `first-rebuild` is commit `99d8f7f`. It already has the modelling coder, and comes before the other work in
[rebuild-speed.md](rebuild-speed.md). Most figures there are single runs on a loaded machine, on the seed that we tuned
on, so they could not tell us how much of the gain was real. We ran it against `d22e527` on a machine with no other work.

## Method

`bench/figures.sh` ran both binaries on a 32-core virtual machine, five drills side by side on their own cores. `ridgeback` and
`no-limit` alternated between the two on the same ten cores. `usb-copy` and `restart` ran once for each in every round,
on eight or ten cores. Each binary is timed by its own drill, and the drill changed in between too.

`d22e527` ran on seeds 7001, 7002 and 7003. `first-rebuild` ran three times on 7001, since it takes about 40 CPU-minutes to
prepare a site, against 7. The seeds' floors differ by 0.3%. We did not try it on the other cases. Its drill could hang
on `night` and `thin`, and each case needs another site. All 12 of its runs kept every promise.

## Figures

Each cell has the three runs in order.

| Case | Measure | `first-rebuild` | `d22e527` |
| --- | --- | --- | --- |
| `ridgeback` | Rebuild, s (floor 19.1) | 21.7, 22.8, 23.6 | 19.3, 19.5, 19.9 |
| | Essentials, s | 9.9, 10.9, 11.7 | 8.6, 8.9, 8.8 |
| | Backlog safe, s | 25.5, 26.6, 27.6 | 22.8, 23.1, 23.7 |
| | On the air, MB | 41.1, 42.3, 42.9 | 38.0, 38.0, 38.1 |
| | Live write p99, ms | 889, 1,107, 1,534 | 95, 112, 112 |
| | Server CPU, s | 19.9, 21.6, 26.1 | 17.2, 17.6, 18.9 |
| | Server MiB | 258, 251, 247 | 342, 287, 267 |
| `no-limit` | Rebuild, s | 13.2, 10.4, 9.8 | 5.01, 5.31, 5.22 |
| | On the air, MB | 77.3, 62.4, 48.2 | 38.7, 38.0, 37.7 |
| | Live write p99, ms | 9,769, 8,054, 6,432 | 399, 398, 427 |
| | Server CPU, s | 25.2, 19.5, 18.9 | 9.5, 9.9, 9.8 |
| | Server MiB | 269, 252, 255 | 392, 373, 395 |
| `usb-copy` | Rebuild, s | 7.6, 7.8, 7.2 | 6.3, 5.3, 4.9 |
| | Server MiB | 239, 261, 256 | 429, 401, 390 |
| `restart` | Rebuild, s | 6.8, 4.7, 4.8 | 4.7, 6.2, 4.8 |
| | Server MiB | 239, 252, 226 | 281, 317, 322 |

## What they show

- On the channel, the median rebuild is 14% shorter, with 10% fewer bytes. The first was already inside the target of 1.35 times the floor.
- The large gains are where the server's CPU is short. With no limit it takes half the time, and live writes on the channel wait a tenth as long.
- A restart is no faster: the ranges overlap.
- Memory got worse in every case, by 36 to 145 MiB at the median.

## What we had wrong

- **That live writes met 100 ms.** On the tuning seed, three quiet runs had a median p99 of 83 ms. On fresh seeds it is
  112 ms. The commit and the machine's neighbours also differ, as four other drills ran on other cores, so we cannot say that the seed is the cause.
- **That the first rebuild's live writes were nearly there.** One early run of it gave 144 ms. These three gave 0.9 to 1.5 s.
- **That a restart is over once the server is up.** With no backlog it stamps after 1.6 s, yet the last outbox came at 5.2
  to 5.8 s. The drill's server dies without closing its connections, and a phone takes up to 5 s to give up on a silent one.

## The first release against the second

`5419887` (0.1.0) and `ee6524e` took turns on seeds 8201 to 8203, on a machine with no other work, as
[the figures of 0.3.0](figures-0.3.0.md#method) describes. Each is timed by its own drill. All 30 runs kept every promise.

| Case | Measure | `5419887` | `ee6524e` |
| --- | --- | --- | --- |
| `ridgeback` | Rebuild, s | 19.5, 19.3, 19.5 | 19.0, 19.4, 19.2 |
| | Essentials, s | 8.8, 8.6, 8.5 | 8.7, 9.1, 8.9 |
| | Backlog safe, s | 22.8, 22.9, 23.3 | 21.9, 22.5, 22.4 |
| | On the air, MB | 38.0, 38.1, 37.7 | 38.5, 38.4, 38.2 |
| | Live write p99, ms | 87, 112, 80 | 88, 89, 95 |
| | Server MiB | 288, 308, 289 | 241, 250, 247 |
| `no-limit` | Rebuild, s | 5.3, 6.3, 5.9 | 5.1, 5.6, 8.1 |
| | Live write p99, ms | 170, 402, 226 | 513, 443, 433 |
| | Server MiB | 343, 402, 396 | 291, 294, 285 |
| `usb-copy` | Rebuild, s | 5.0, 7.0, 6.1 | 5.4, 5.9, 8.7 |
| | Server MiB | 464, 391, 433 | 295, 311, 316 |
| `restart` | Rebuild, s | 4.6, 4.7, 4.8 | 4.9, 5.2, 5.4 |
| | Live write p99, ms | 110, 145, 146 | 90, 95, 104 |
| | Server MiB | 329, 352, 306 | 237, 253, 232 |
| `restart-at-once` | Every outbox is in, s | 5.2, 5.3, 5.7 | 1.8, 1.7, 1.7 |
| | Live write p99, s | 18.6, 18.7, 3.9 | 0.9, 0.9, 0.7 |

In the last round of `ee6524e` the machine's cores waited 203 s for their host, against 3 to 49 s in the others. We kept it.

- **Clear gains:** memory in every case, and a restart with no backlog.
- **No gain shown:** Ridgeback's time, and the CPU-bound cases. Ridgeback's live writes now met 100 ms in all three runs, but the
  median is no lower than the old code's on these seeds. Three runs cannot tell the two apart.
- **Worse:** live writes with no limit wait about twice as long. `restart` takes 0.4 s more, and Ridgeback 1% more bytes. `synthea` put 1.25 MB on the
  air, where `d22e527` put 1.0 on other seeds. We traced none of these.

Ten times was not run in turns. `e001b5a` took 62.5 s and 1,815 MiB, with the backlog safe at 114 s, and 82.7 s with no limit: single runs
on a busy machine. `e0a9ae7` has medians of 56.1 s, 1,338 MiB, 64 s and 51.6 s on a quiet one, so some of that gain may be the machine's.
