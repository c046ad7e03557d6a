# Every run behind the figures of 0.7.0

[The summary](figures-0.8.0.md#method) has the method. There were five batches, each on a fresh machine of 32 cores and 128 GB. *Old* is 0.6.0, and times are in seconds.
A star means that the machine's cores waited 700 to 1,300 s in all for their host during that group of runs. In the others they waited under 150.

| Batch | A | B | C | D and E |
| --- | --- | --- | --- | --- |
| *New* is | `a132aad1` | `1fa978e0` | `c6c154b8` | `31cedf25` |

## Rebuilds

Each was judged, and kept every promise. The old drill does not report what was lost for good, so its figure is the writes made less those recovered.

| Case | Build | Batch | Seed | Lost | Settled | Charts | Stamped, p99 | Safe, p99 | MiB | CPU | MB on the air |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi` | old | D | 84401 | 0 | 24.7 | 10.6 | 2.95 | 6.28 | 244 | 18.1 | 36.1 |
|  | old | D | 84402 | 0 | 25.2 | 11.2 | 3.36 | 6.5 | 252 | 18.5 | 36.2 |
|  | old | D | 84403 | 0 | 25.0 | 10.5 | 3.93 | 6.87 | 221 | 17.9 | 36.1 |
|  | new | D | 84401 | 0 | 21.6 | 12.2 | 2.62 | 3.33 | 290 | 21.0 | 32.4 |
|  | new | D | 84402 | 0 | 21.5 | 9.07 | 2.64 | 3.17 | 329 | 18.4 | 32.5 |
|  | new | D | 84403 | 0 | 21.4 | 8.41 | 2.52 | 2.74 | 293 | 19.3 | 32.5 |
| With the disks' ciphers replaced by copying | new | D | 84401 | 0 | 21.3 | 8.73 | 2.29 | 2.8 | 272 | 17.9 | 32.3 |
|  | new | D | 84402 | 0 | 21.3 | 8.68 | 2.83 | 3.32 | 299 | 18.2 | 32.2 |
|  | new | D | 84403 | 0 | 21.3 | 8.24 | 2.69 | 3.01 | 321 | 17.4 | 32.3 |
| With no native phones | new | D | 84401 | 0 | 24.8 | 14.0 | 2.33 | 2.82 | 285 | 20.6 | 36.4 |
|  | new | D | 84402 | 0 | 25.4 | 10.8 | 3.0 | 3.46 | 273 | 19.9 | 36.9 |
|  | new | D | 84403 | 0 | 25.4 | 10.3 | 3.57 | 3.86 | 278 | 18.9 | 36.5 |
| `no-limit` | old | D | 84401 | 0 | 7.88 | 4.5 | 0.47 | 3.64 | 345 | 13.1 | 32.2 |
|  | old | D | 84402 | 0 | 7.46 | 4.42 | 0.55 | 3.37 | 385 | 13.2 | 33.2 |
|  | old | D | 84403 | 0 | 7.74 | 4.15 | 0.66 | 3.27 | 308 | 13.1 | 32.9 |
|  | new | E | 84401 | 0 | 4.54 | 10.3 | 1.47 | 1.88 | 375 | 8.42 | 30.3 |
|  | new | E | 84402 | 0 | 4.13 | 8.66 | 1.29 | 1.87 | 446 | 7.71 | 30.6 |
|  | new | E | 84403 | 0 | 5.8 | 8.55 | 3.25 | 3.25 | 359 | 10.9 | 31.4 |
| `tent-is-hit` | old | D | 84401 | 6,327 | 23.0 | 9.35 | 2.69 | 5.82 | 270 | 16.3 | 35.2 |
|  | old | D | 84402 | 6,445 | 22.9 | 9.45 | 2.54 | 5.61 | 236 | 17.3 | 35.1 |
|  | old | D | 84403 | 6,427 | 23.2 | 10.0 | 2.1 | 5.37 | 266 | 16.9 | 35.6 |
|  | new | D | 84401 | 0 | 20.3 | 7.78 | 2.14 | 2.49 | 305 | 17.8 | 32.3 |
|  | new | D | 84402 | 0 | 20.5 | 8.85 | 1.99 | 2.26 | 301 | 17.7 | 32.2 |
|  | new | D | 84403 | 0 | 20.2 | 7.57 | 2.33 | 2.67 | 283 | 15.8 | 32.4 |
| `tent-is-hit-browsers` | new | A\* | 84101 | 0 | 20.6 | 9.1 | 1.7 | 2.21 | 318 | 24.0 | 32.1 |
|  | new | A | 84102 | 0 | 20.5 | 8.58 | 2.1 | 2.89 | 339 | 22.0 | 32.5 |
|  | new | A | 84103 | 0 | 20.4 | 8.1 | 1.74 | 3.41 | 311 | 20.2 | 32.3 |
| `two-days-dark` | old | A | 84101 | 74,989 | 69.9 | 44.8 | 10.7 | 11.6 | 363 | 72.9 | 94.0 |
|  | old | D\* | 84302 | 74,549 | 74.5 | 51.2 | 9.72 | 11.3 | 433 | 72.5 | 74.6 |
|  | old | D\* | 84401 | 74,892 | 69.8 | 44.4 | 9.48 | 11.2 | 401 | 74.4 | 93.8 |
|  | new | A | 84101 | 0 | 39.6 | 39.6 | 22.0 | 22.6 | 357 | 43.4 | 59.0 |
|  | new | C | 84302 | 0 | 38.7 | 37.1 | 12.3 | 12.9 | 345 | 40.6 | 57.1 |
|  | new | D | 84401 | 0 | 40.7 | 40.5 | 23.6 | 24.0 | 410 | 41.3 | 59.8 |
| `two-days-dark-browsers` | new | A | 84101 | 0 | 38.4 | 36.6 | 12.9 | 14.5 | 340 | 37.8 | 58.8 |
|  | new | C | 84302 | 0 | 37.4 | 35.5 | 12.6 | 14.4 | 363 | 39.0 | 56.0 |
| `ten-times`, 4 cores | old | B | 84201 | 0 | 49.4 | 32.2 | 17.3 | 25.9 | 1,154 | 183 | 419 |
|  | new | B | 84201 | 0 | 59.4 | 41.6 | 22.2 | 35.9 | 1,012 | 185 | 513 |
|  | new | C | 84301 | 0 | 37.0 | 32.8 | 8.7 | 9.4 | 1,137 | 129 | 412 |
| `ten-times`, 8 cores | old | B | 84201 | 0 | 43.1 | 31.2 | 16.9 | 22.3 | 1,201 | 211 | 421 |
|  | new | B | 84201 | 0 | 48.8 | 29.0 | 14.0 | 15.4 | 1,218 | 230 | 458 |
|  | new | C | 84301 | 0 | 35.8 | 21.8 | 7.81 | 9.11 | 1,240 | 187 | 406 |
| `phones-5000` | old | B | 84201 | 0 | 3.59 | 3.83 | 3.11 | 3.17 | 284 | 9.1 | 16.3 |
|  | new | B | 84201 | 0 | 3.31 | 4.0 | 2.52 | 2.64 | 308 | 7.89 | 14.1 |
| `far-annex` | old | E | 84401 | 0 | 4.16 | 3.96 | 2.19 | 2.61 | 213 | 6.06 | 8.28 |
|  | new | E | 84401 | 0 | 3.4 | 4.28 | 2.0 | 2.9 | 233 | 4.61 | 7.59 |

The manual's plot is of Ridgeback's seed 84401, sampled once a second. Its bytes were not kept.

| New, in the order above | Copied, p99 | Seen, p99 | The outage's air | The loop's CPU | All decoded | Slowest first read |
| --- | --- | --- | --- | --- | --- | --- |
| `no-limit` | | | | 1.07, 1.0, 1.15 | 9.93, 10.4, 10.5 | 1.57, 3.3, 2.82 |
| `tent-is-hit` | 0.44, 0.38, 0.42 | 1.51, 1.47, 1.46 | 0.499, 0.507, 0.511 | | | |
| `tent-is-hit-browsers` | 0.42, 0.35, 0.43 | 1.48, 1.47, 1.48 | 0.536, 0.537, 0.606 | 2.4, 2.31, 2.38 | 20.8, 21.5, 20.6 | 0.11, 0.91, 0.09 |
| `two-days-dark` | 0.47, 0.39, 0.43 | 1.6, 1.56, 1.5 | 0.138, 0.179, 0.175 | 7.23, 6.33, 6.82 | 40.7, 39.3, 41.7 | 0.06, 0.42, 0.46 |
| `two-days-dark-browsers` | 0.51, 0.38 | 1.58, 1.51 | 0.137, 0.176 | 6.15, 6.08 | 39.1, 37.8 | 0.41, 0.24 |
| `ten-times`, 4 cores | 56.8, 1.58 | 50.9, 36.8 | 0.965, 0.864 | 30.7, 17.6 | 63.8, 49.5 | 1.19, 3.9 |
| `ten-times`, 8 cores | 50.5, 1.33 | 43.1, 35.9 | 0.998, 0.891 | 26.0, 18.8 | 49.4, 37.3 | 0.13, 0.21 |

The loop's busiest minute in `phones-5000` was 32.6% of a core.

**`ten-times` was slower than 0.6.0 in batch B.** Three things differ in C, besides the seed and the machine: phones are shared among hubs by ward, snapshots keep longer charts, and only one such drill ran at a time.
In B two ran at once, and used all the machine's memory. We did not separate these.

## Writes at a peak

| Batch and seed | A\*, 84101 | C, 84301 | C\*, 84302 | D, 84401 |
| --- | --- | --- | --- | --- |
| `busy-day-wifi`, to safe at p99: old; new | 36.7; 2.24 | 44.6; 0.67 | 13.3; 1.41 | |
| The new build's share of the air | 0.948 | 0.964 | 0.964 | |
| `bench/surge.py`, from its end to the last write that took over 1 s: old; new | 37.0; 5.5 | 48.2; 16.4 | | 45.1; out of time |
| The p99 from 5 to 10 s after it: old; new | 1.34; 1.29 | 25.09; 0.75 | | 4.38 |

0.6.0's p99 is about 1 s even with no overload, so its last slow write says little.

## ns-3

| Build and batch | Settled | The same bytes in bulk | Stamped, p99 | Safe, p99 | Share of the time that ns-3 was over 5 ms late |
| --- | --- | --- | --- | --- | --- |
| Old, C\* | 28.6, 27.2, 26.3 | 16.5, 16.6, 16.4 | 17.2, 17.2, 13.8 | 18.6, 17.8, 14.9 | 34%, 23%, 4.7% |
| New, C\* | 39.7 | 18.8 | 29.7 | 30.6 | 10% |
| Old, D\* | 26.1, 27.3, 27.8 | 16.3, 17.0, 16.5 | 11.8, 10.1, 12.7 | 12.9, 13.3, 13.2 | 3.9%, 1.5%, 9.3% |
| New, D | 22.6, 23.6, 24.3 | 16.7, 17.2, 17.3 | 12.2, 10.1, 9.2 | 12.8, 10.7, 9.6 | 1.1%, 0.6%, 0.4% |

The harness distrusts a run that is late for over 2% of the time. 0.5.0 stamped in 3.1 s there, and we do not know why both later releases take so much longer.

CouchDB's one run, in C\* on seed 84401, took 196.7 s, 181.7 MB and 94.1 s of airtime, and recovered every event.

## Restarts and screens

These are of batch C, and the restarts were on a real disk. The fourth of each had a cold cache.

| Events | First stamp | Board | Report | Blood | MiB | MB read for each, when cold |
| --- | --- | --- | --- | --- | --- | --- |
| 1M | 0.12, 0.13, 0.15, 0.16 | 1.25, 1.31, 1.43, 1.57 | 0.89, 1.02, 1.02, 1.13 | 0.66, 0.58, 0.69, 0.69 | 99, 99, 108, 105 | 21, 59, 34, 3 |
| 17M | 0.84, 1.11, 1.43, 1.32 | 1.56, 1.45, 1.64, 1.70 | 2.59, 2.76, 2.83, 3.19 | 1.31, 1.23, 1.30, 1.28 | 242, 216, 208, 197 | 7, 125, 66, 58 |

| Median (worst) of five, ms | Chart | Ward | Due | Queues and beds | Intake | Wristbands | Flowsheet |
| --- | --- | --- | --- | --- | --- | --- | --- |
| English, slowed 4.3 times | 104 (247) | 53 (58) | 45 (69) | 77 (98) | 29 (37) | 24 (79) | 92 (821) |
| Arabic, slowed 4.6 times | 245 (288) | 115 (238) | 91 (192) | 74 (116) | 28 (39) | 29 (58) | 88 (116) |

## Runs that gave no verdict

We allowed these too little time, and stopped them. The new drill takes about twice as long as the old one, since it plays the copying between phones.

- `phones-5000`, on seed 84203 in B and 84201 in D\*. Both servers had said `whole` about 190 s before. The run that finished needed 220 s after its server's start.
- `no-limit` in D, on all three seeds. Batch E repeats them.
- `mostly-slow` in D. Unjudged, two seeds settled in 6.1 and 8.2 s, with charts at 5.3 and 4.4. The old build's three settled in 7.66, 9.56 and 9.21, with charts at 5.76, 7.64 and 5.68.
- The new build never started `slices-only`, which the old one settled in 9.76 s.
- The later runs of CouchDB, and of the new build on ns-3, in C.

`far-annex` ran on three seeds in D, but its figures and verdicts were cut from the output. Batch E repeats one.

An earlier build, `f2fb3679`, once gave Ridgeback's charts after 18.7 s, in a set of three seeds on which 0.6.0's worst was 22.7.
