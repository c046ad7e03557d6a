# A rebuild on a server that is short of CPU

## The problem

Version 0.2.0 missed its targets wherever the server's CPU was the limit: 5.6 s against 5 with no bandwidth limit, and 2.9 times the
floor against 2 at ten times the size. A live write's p99 with no limit had also doubled, to 443 ms. We expected to find
the answer in the decoder. **We did not make it measurably quicker, and the first target is still met only in some runs.** What we found were queues.

Runs on a *busy* machine shared its 32 cores with a load of 15 to 35. There the same page takes 2.7 µs an event to decode in one
minute and 4.6 in another, so only runs made side by side can be compared. A *quiet* machine ran four drills at once, on 8 cores each, and nothing else.

## Three faults

**Receipts that each carried up to a page of index.** The first ten-times run of 0.2.0 stood at 3% from its 6th second to its 100th. It had
225 transfers under way, one for each phone that it had heard, and its workers were doing nothing but encode indexes. A set in more than four pieces
was sent as all that lay between its ends, so twenty scattered entries could cost 16,000, while the limit on receipts counted twenty.
Only gaps of up to 32 are now taken in (564e1fd). That cause was read from the code, and the stall was not made to happen again. Six later rebuilds of 2,000 phones did not stall, but neither
had 0.2.0's own.

**Live writes behind eighty outboxes.** A live receipt waits until keepers have the index of earlier entries. Sealing that index is a job,
and the host ran jobs in order, behind every outbox that was waiting to be unpacked. Quiet, no bandwidth limit, six runs of each:

| Outboxes unpacked at once | Write p99, ms: median (range) | Rebuild, s: median |
| --- | --- | --- |
| Any number | 515 (262 to 627) | 5.6 |
| **Two: one for each worker** (5f17c30) | 146 (134 to 189) | 5.2 |
| One | 104 (87 to 263) | 5.3 |
| Two, and decoders at a lower priority in the kernel | 154 (113 to 281) | 5.3 |

The last column is noise. We took two, since one would leave a core idle while each batch is stamped. Asking phones for only 1,024 writes at a time also
gave 120 ms, in two busy runs, but leaves three phones sending where the channel may have room for more. We did not find which change after 0.1.0 had lengthened the queue.

**Allergies last.** Pages were decoded newest first, and the oldest essentials arrive just before the newest notes. So once twenty pages were waiting,
the oldest stayed at the back until the very end. Pages that lack only ordinary bodies now go last (39051c0). This site has 800 phones, four channels,
4.8 million events and 2 cores. Busy, side by side, four runs:

| | Essentials, s | Rebuild, s |
| --- | --- | --- |
| 0.2.0 | 17.6, 15.3, **32.9, 57.7** | 29.3, 31.4, 32.9, 57.7 |
| With every other change | **27.4**, 16.0, **33.9, 50.8** | 27.6, 30.1, 33.9, 50.8 |
| Now | 13.8, 15.9, 18.0, 18.7 | 27.3, 31.3, 33.4, 35.3 |

In the fourth round other work probably had the first two servers' cores. The table shows no gain in the rebuild's own time at this size.

## Ten times

A trace showed two phases. For 26 s the outboxes and essentials came at 4 MB/s of a possible 25, and 2.9 cores of 4 were busy. For the next 30 all four were.
Of the 25 GB that were allocated, over 6 were copies of sets of positions: a page that has only its essentials is held in thousands of spans.

| Waste | Size in that run | Change (8d340a2, 9082863) |
| --- | --- | --- |
| The coverage query grew its answer span by span | 3.4 GB | It allocates once. The drill is what asks, so this only corrects the measurement |
| The planner and `Behind` subtracted those sets | 2.7 GB, and most of the surveys' 3.3 s on the deciding thread | They look at the ends, or stop at the first gap |
| Jobs' memory was dropped whenever the queue emptied | about 2 GB | It is kept for half a second |
| A page's stamps were indexed at each stage | 2.8 s of the deciding thread, for both | Once |
| The word sort's urns were made for each page | 0.9 GB | They are kept |

A later run allocated 16 GB. These are single, busy runs. The last three are one drill whose server was destroyed three times, so each has 0.8 million more events than the one before.

| | Rebuild, s (× the floor) | Essentials, s | Write p99, ms | Backlog safe, s | CPU, s |
| --- | --- | --- | --- | --- | --- |
| Before those changes | 56.3 (2.9) | | | | 182 |
| … with decoders at a lower priority | 72.3 | | | | |
| After, with no gentle window | 41.3 (2.1) | 37 | 602 | 49 | 148 |
| **After** | 44.7 (2.2) | 23 | 280 | 62 | 137 |
| After, with no gentle window | 35.5 (1.6) | 26 | 487 | 47 | 117 |

The CPU fell by far more than the table of waste explains, so much of this is the machine. Old and new were not run in turn at this size.

**The gentle window** is what holds the first phase at 4 MB/s. While keepers are behind, the window aims at [a queue of 8 ms](grants.md), which is about one
grant's own time on its channel. Without it the target was met once. We kept it, because staff would wait twice as long for a write and the last outboxes came in
5 to 15 s later. **Compressing the backlog** took 14 s of the bold run, in moments when the decoders were idle. On the 800-phone site, side by side:

| | Rebuild, s | Write p99, ms |
| --- | --- | --- |
| Compress whenever the decoders are idle | 31.3, 37.2, 29.3, 30.4 | 276 to 289 |
| **Compress after the rebuild** (3fff476) | 30.9, 36.0, 28.0, 28.2 | 250 to 282 |
| … and no gentle window | 28.0, 35.5, 27.2, 31.4 | 412 to 524 |

A site of one channel still compresses early. It has the CPU, and putting it off there failed `TestAnInterruptedRebuildFetchesLittleTwice`, with 5.6% fetched twice against a limit of 5.
A large site that is killed in mid-rebuild may pay the same; that was not measured.

## The decoder, again

Old and new were linked into one program and called in turn on the same pages. Repeats of a ratio differ by about 0.02.

| Change | Time | Kept |
| --- | --- | --- |
| Keep the urns, and empty a small one without rebuilding it | 0.98 | yes |
| A profile-guided build | 0.97 to 0.99 | no: too little for a binary file that goes stale |
| A tree's two children side by side, both loaded before the bit is known | 1.00 to 1.02 | no: the loop ran out of registers |
| One arena for all series | 1.00 | no |
| Huge pages for the heap (separate processes) | no gain | no |
| Numbering a page's entities 64 to a lock | 0.95 of laying out a first stage | no: about 0.5 s at ten times |

Skipping the first stage was not built. It costs 0.8 µs an event beside 3.2 for a whole page, and falls in the phase that has a core to spare.

## Wrong guesses

- **That decoders were delaying the grants.** At a lower priority they left the window as small as before, and lost their cores to other programs.
- **That compressing the backlog was what slowed the 56 s run.** It never started there, as the decoders were never idle. It mattered only once they kept up.
- **That fewer outboxes at once had slowed `usb-copy`.** One quiet series gave 5.1 s for 0.2.0 and 5.7 for the new build. The next gave 5.3 for 0.2.0, 5.35 for the new build, and 5.6 for it with no such limit.

## What small sites got

Quiet, 0.2.0 and the new build in turn, on seeds that nothing was tuned on. The new build is 31b5aa2 in four rounds and 3fff476 in three, and has other changes too.
Each cell is the median, with the worst run in brackets.

| Case (runs) | Measure | 0.2.0 | New |
| --- | --- | --- | --- |
| `no-limit` (11) | Rebuild, s | 5.0 (5.4) | 4.9 (5.4) |
| | Write p99, ms | 469 (616) | 142 (207) |
| | On the air, MB | 36.4 (36.8) | 36.7 (36.9) |
| `usb-copy` (7) | Rebuild, s | 5.2 (5.4) | 5.4 (5.8) |
| `ridgeback` (7) | Rebuild, s | 19.3 (19.5) | 19.3 (19.6) |
| | Essentials, s | 9.0 (9.2) | 8.8 (9.1) |
| | Write p99, ms | 103 (185) | 89 (101) |
| | On the air, MB | 38.4 (38.5) | 38.2 (38.6) |
| | Server's memory, MiB | 242 (248) | 243 (266) |

## The release against 0.2.0

Quiet, in turn, on seeds that nothing was tuned on. Here 0.3.0 is 832f26d, and cb0d0dd for ten times. Each cell lists every run, in order.

| Case | Measure | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `ten-times` | Rebuild, s | stopped, 51.2, 50.6 | 42.4, 43.1, 42.1 |
| | Essentials, s | 24.2, 23.5 | 21.5, 20.8, 20.9 |
| | Backlog safe, s | 59.1, 60.5 | 63.8, 56.5, 54.6 |
| | Write p99, ms | 303, 278 | 277, 279, 290 |
| | On the air, MB | 442, 442 | 425, 427, 424 |
| | Server's CPU, s | 174, 167 | 139, 131, 129 |
| | Server's memory, MiB | 1,318, 1,348 | 1,243, 1,206, 1,180 |
| `ridgeback` | Rebuild, s | 19.2, 19.0, 19.0 | 19.1, 19.8, 19.3 |
| | Essentials, s | 8.8, 8.8, 8.6 | 8.7, 9.4, 9.0 |
| | Write p99, ms | 92, 105, 103 | 87, 114, 92 |
| | Server's CPU, s | 15.7, 16.8, 15.9 | 17.6, 16.9, 15.9 |
| `no-limit` | Rebuild, s | 4.2, 4.7, 4.6 | 5.3, 4.5, 4.4 |
| | Write p99, ms | 536, 338, 415 | 172, 169, 134 |
| `usb-copy` | Rebuild, s | 5.2, 5.2, 5.3 | 5.7, 5.5, 5.2 |

Ten times is 17% quicker, on 23% less CPU, and still misses its 39 s. Both versions ran on one site, which 0.2.0 prepared. So 0.2.0's first run included the preparation, and reached
the benchmark's limit of 14 minutes with 46% fetched after 62 s. The machine's cores waited 1,352 s in all for their host in that run, against 3 to 21 s in the others.

On its last commit (af7ed48) and three more seeds, `ridgeback` took 18.9, 19.1 and 19.5 s, in turn with 0.2.0's 19.1, 18.7 and 18.9.

Small sites are no quicker. `no-limit` was published at 5.6 s for 0.2.0 and is now 4.5, but that is the machine: here 0.2.0 met the 5 s in all three runs, and 0.3.0 in two.
`ridgeback` and `usb-copy` have medians 0.3 s slower. The seven rounds above showed no such loss for `ridgeback`, and 0.2 s for `usb-copy`, so that one may be real.

`slices-only` took 34 to 36 s in six runs, where [its own record](untried-sites.md) has 24 and 25. Side by side on the scenario's seed, cd7981a took 32.0 s and the release 33.4,
so the changes since are not the cause. We did not find what is.

## Four idle channels

We had put the rest of the miss down to CPU. On a quicker machine, though, ten times took 38 and 40 s with only 2.5 to 2.8 of the four cores busy, and never passed
12.5 MB/s of the 25. A log of every transfer showed why: **four of the ten channels sent next to nothing.** These are MB/s of history from the 30th second to the 33rd.

| Channel | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| MB/s | 1.9 | 2.0 | 1.8 | 1.9 | 2.0 | 2.1 | 0.2 | 0.0 | 0.2 | 0.1 |

Custody goes to whoever syncs first, until each page has 32 copies. The drill plays this site's whole history and then has the phones sync once, by number. So the first 1,200 took
it all, and channels are given out by number too. A running site hands out each page as it is made, to phones at their own moments.

| Option | For and against |
| --- | --- |
| **The drill's phones sync in a drawn order** (b87029f) | It corrects the measurement, and makes the product no quicker. |
| A phone takes only its fair share of custody | It would also help a site that imports its history and then enrols tent by tent. But the first phones would leave pages thin until the last had come. Not built. |

Quiet, in turn, on seed 9701:

| | By number (3a76e8b) | Drawn (c27a2bb) |
| --- | --- | --- |
| Rebuild, s | 51.4, 46.8, 46.6 | 42.8, 41.9, 39.0 |
| Write p99, ms | 323, 289, 296 | 281, 293, 291 |
| Server's CPU, s | 183, 158, 151 | 149, 147, 137 |
| The busiest channel's routine airtime | 54%, 59%, 47% | 63%, 64%, 80% |

The same code took 42.4 s by number a day before, on 131 s of CPU, so machines of one kind differ by as much as this change. Here CPU is the limit again. On the quicker machine the drawn order took 32.5 s, with a write p99 of 470 ms where it had been 293 and 355.
There the outboxes took 25 s of it. Grants of 8 KB while keepers are behind gave 32.2 s and 351 ms in one run, and we left them out.
