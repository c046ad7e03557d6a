# Rebuilding from slices alone

## The problem

With custody off, each phone holds only the charts that it has touched, so every page comes in a slice from nearly every phone. `slices-only` (60 phones, 324,000 events, a floor of 4.7 s) took 31 s on a quiet machine,
and 120 phones took 52. Each slice had its page's index decoded, its sheet read, and its sheet hashed and written again: 46 s of a 58 s profile.

The roofline is about 7.5 s. Slices compress worse than pages, so 10 to 11 MB cross, in 4.5 s, and in `slices-only` the slow phones have entries that nobody else does.

## Steps

Single runs of `slices-only`, on a 32-core machine whose other work is given as its load. The drill's phones share those cores, and their work is on the critical path, so the times say less than the CPU does.

| Change | Rebuild, s | Server's CPU, s | Load |
| --- | --- | --- | --- |
| Before | 40.3 | 59.7 | 46 |
| Slices are gathered in memory, and the sheet is made when they are in, or after 2 s (3579abc) | 23.0 | 15.8 | 74 |
| Up to 12 of a page's later slices at once (60f8ac3) | 38.4; 29.4 | 13.4; 14.4 | 150; 60 |
| A request for a slice takes no room in the channel's window (83186df) | 11.3 | 10.4 | 40 |
| … or after 5 s (735bd59), on a new seed and with a smaller coder | 12.0 | 7.6 | 69 |
| The authors of what is missing are asked first (1396020) | 12.4 | 10.8 | 46 |
| Twelve pages are gathered at a time, not twenty: 260 MiB, from 347 (f918ed6) | 9.1 | 8.3 | 35 |

`slices-120-phones` took 19.2 s and 12.8 s of CPU before the last two changes, at a load of 76. After the first it took 13.8 s and 11.7 (load 42), and after both 12.2 s and 10.9 (load 27).
The target of twice the floor was met in one run of `slices-only`, and in none with 120 phones.

**The third row rested on a wrong guess.** We took the limit to be one round trip for each phone. It was the window: a phone takes 30 to 60 ms to cut a slice, and its request held one of three places meanwhile.
The same fault came back within the hour, as a cap on unfinished uploads, and 120 phones took 28 and 52 s. `TestManyPhonesCutSlicesAtOnce` now guards it. Asking several phones at once costs about a tenth more bytes.

Whom to ask was tried on two real pages of 120 phones, one slice at a time:

| Order | Asked | Had something to cut | Bytes of bodies |
| --- | --- | --- | --- |
| Any | 118; 111 | 73; 66 | 392,000; 371,000 |
| **The author with the most missing** | 54; 51 | 54; 51 | 363,000; 357,000 |

## What is left

- **The phones' work grows with phones times pages.** A slice there has 7,000 to 9,000 entries in one stream, and a phone must decode all of them to send ten. Real phones do that side by side; the drill's share a few cores.
  Only another stored format would cure it.
- **The server's CPU is not quite linear in events.** Each slice is stored with its page's index and heads, 80 KB, and read back once, and a small one spells out its own words.
- **The backlog is safe 8 to 14 s after the rebuild** (0.3.0, on a quiet machine: 95 s after). With custody off it waits for the phones' syncs, and those wait until the recovered pages have been compressed again.
