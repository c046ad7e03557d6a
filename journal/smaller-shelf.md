# A smaller shelf, and what a rebuild's CPU is spent on

## The problem

On an SD card (50 ms a sync, 10 MB/s) Ridgeback took 56 s where the channel allows 20. Each page was laid out twice, once with its essentials and once whole,
in canonical bytes: 409 MB of sheets for 31 MB of pages. At six weeks the index of stamps alone took 300 MB. We also wanted the server's CPU at 0.65 of 0.3.0's. **That was missed,
and with no limit on the channel it now uses more than 0.3.0 did.**

Every figure here is from a 32-core machine that other work kept at a load of 30 to 140. The same decoding took from 2.7 to 5 µs an event. Bytes and memory can be trusted. Times can be compared only within a row or a profile.

## The card

The roofline is bytes. The card takes 200 MB in the 20 s that the channel needs, and the store writes about 55 of them. The other bodies arrive in the last 10 s, so what they add must fit in 100 MB.

| Change, one run each | Settled, s | Load |
| --- | --- | --- |
| Before | 56.3 | 30 |
| Rows in place of canonical bytes, S2, and later bodies in a file of their own (7426513) | 37.6; 31.6 | 60; 70 |
| The files wait in memory, up to 64 MB, for one writer (3579abc) | 27.0 | 140 |
| With the coder's smaller pages and other work of the same day, on a new seed | 22.6; 25.8 | 84; 39 |
| The same site on a fast disk, in turn | 23.2; 19.2 | 93; 36 |

A trace of the second row showed the card full from the 14th second on: a page's bodies were still 1.6 MB, and each decoder waited 290 ms for them to be written. We had expected S2 to halve the bodies, and
it takes off about a third. Hence the spool. It also leaves a sync to share the card with one writer, not two. A receipt still waits for the pages that were put before it, 100 ms for a sync on average in that trace,
and the backlog is safe 8 or 9 s later than on a fast disk.

A real kernel buffers writes too, which the drill's card does not, so some of the spool's gain may be the drill's. We had no card to try.

| Block, before compression | Shelf, MB | Chart of 30 in 30 pages, ms | Of 2,000 in 73 |
| --- | --- | --- | --- |
| None: 0.3.0's format | 409, or 296 once the first stage's files are gone | **0.4** | **4.0** |
| **8 KB** | 137 | 1.2 | 7.1 |
| 16 KB | 131 | 2.1 | 8.2 |
| 32 KB | **124** | 2.8 | 10.4 |

So a chart costs two files and two blocks for each of its pages, and reads two or three times slower. At first a block ended with the group that filled it, and the chart of 2,000 took 34 ms: it kept inflating its busy neighbour.

## Memory and the deciding thread

`BenchmarkRebuild`, one run each. The two builds ran at different times.

| | 12 million, before | After | Six weeks, before | After |
| --- | --- | --- | --- | --- |
| Live heap, MiB | 342 | 244 | 387 | 177 |
| On the deciding thread, s | 17.9 | 3.7 | 7.4 | 3.2 |
| Written to the shelf, GB | 4.5 | 1.6 | 5.9 | 2.0 |

A stamp now takes 4.5 bytes, not 17, because 64 of them share a term (ad75250). A boot remembers which of its chunks have changed, so working out the order no longer walks the whole history after each page.
A real server that decoded six weeks from its own disk peaked at 363 MiB, and was done in 55 s on two workers.

## The CPU

`no-limit`, in turn with 0.3.0, on a seed that nothing was tuned on.

| Seconds of CPU | Until whole: 0.3.0 | Now | Until the backlog is safe too: 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| The backlog's pages are made at once | 10.2; 13.3 | 14.1; 19.0 | 13.0; 16.2 | 14.4; 19.0 |
| They wait for the decoders for up to 5 s, counted from too early (d555609) | 10.9 | 16.3 | 13.9 | 16.3 |
| … counted from when the backlog is in (4a154d6) | 13.1; 10.7 | 13.0; 13.6 | 16.7; 13.7 | 16.1; 15.7 |

So the last two pairs give 1.0 and 1.27 times 0.3.0's. The wait saves no work: it puts the reading of charts before the backlog's copies, as 0.3.0 did, when the cores are the limit.
In all but the first pair, about 1 s of ours is the drill's own, since it now reads and folds charts through the API.

The profiles of the first pair, in seconds:

| | 0.3.0 | Now |
| --- | --- | --- |
| Decoding pages | 5.5 | 5.8 |
| Laying them out, hashing and writing | 1.1 | 2.1 |
| Making pages of the backlog | after the rebuild | 1.8 |
| Unpacking outboxes | 0.9 | 0.9 |
| The deciding thread | 0.8 | 0.9 |
| Indexes for keepers, the drill's questions, the collector, sockets | 1.7 | 2.4 |

**The roofline is the coder.** Decoding pages and outboxes is 0.63 of 0.3.0's whole, so 0.65 leaves nothing for any other work. With no limit, 0.3.0's pages arrive whole and are laid out once, and allergies come last.
In that pair our essentials came first, a second sooner, so each page was laid out in two stages.

Where a page does come in two stages, reading the first back from its file takes half as long as decoding it again. S2 takes about as much as that saves. `BenchmarkRebuild` at Ridgeback, side by side, took 6.0 s before and 6.4 after.

**Decoding old pages only when they are read** was weighed again, and not built. By the profile it would reach about 0.9, or 0.7 if the backlog waited too. But the site's fingerprint needs every body,
so the same work would follow at once, outside the measured time, and meanwhile the first reader of an old chart would wait 50 ms for each of its pages.

**Checking seals off the deciding thread** was not built either. It is 0.13 s of a 14 s profile, or 1 ms for each part of a page. Working out whether a kind is essential was twice that, and is now one lookup.

## Wrong guesses

- **That not decoding the first stage again would show.** It is 0.4 µs an event of 7, and parsing rows costs half of it.
- **That the deciding thread was short of time.** It is 6 to 8% of the CPU. What grew was elsewhere: each standing added up the three million stretches in which six weeks' essentials are held.
