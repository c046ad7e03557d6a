# Rebuilding from slices alone

## The problem

With custody off, each phone holds only the charts that it has touched, so every page comes in a slice from nearly every phone. `slices-only` (60 phones, 324,000 events, a floor of 4.7 s) took 31 s on a quiet machine,
and 120 phones took 52. Each slice had its page's index decoded, its sheet read, and its sheet hashed and written again: 46 s of a 58 s profile.

The roofline is about 7.5 s. Slices compress worse than pages, so 10 to 11 MB cross, in 4.5 s, and in `slices-only` the slow phones have entries that nobody else does.

## First: cutting slices sooner and side by side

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

## Then: what the rebuild still waited on

0.4.0 settled `slices-only` in 22.6 s, with the air and the server idle for 18 s. We logged each request, each phone's time to answer it, each job of the server, and both processes' CPU. There were two causes.

- **The phones used 50 s of CPU**, and 71 s with 120 of them. Each of about 1,100 answers decoded a page's index and some 8,000 bodies, mostly to send a few. The drill's phones share its cores, so
  the same build rebuilt in 10.5 s on eight and 17.8 s on four. Real phones work side by side, but each did that for nearly every page.
- **The backlog then waited 7 to 10 s** for 20 recovered pages to be compressed again. With custody off only syncs make it safe, and syncs waited for every such page, though no phone would be sent them.

The roofline is the air. The bytes that now cross, with the backlog's copies and the slow phones' outboxes, take 6.4 s.

### Portions (2241418)

A phone cannot tell what a future server will lack, but it can tell what it would be asked for if everyone came. The index says who wrote to which chart, and a phone keeps the charts that it wrote to.
So every phone works out the same [division of the page](../internal/format/run/doc.go), and codes its own portion apart when it cuts its slice. A rebuild takes the portions as they are stored, all at once, and cuts only for the absent and the slow.

| Option | Why not |
| --- | --- |
| Code each phone's own writes apart | They are disjoint too, but 60 equal streams each spell out the same words, and slow phones would send a ninth of the history. Not built. |
| Store slices uncompressed | The phone would still decode the index and code the answer, in several times the room. Not built. |
| Let the drill's phones share the decoding of an index | The drill would be faster, and no real phone. Not built. |

Largest first matters: a few long streams carry most of a page, so the bytes fell, from 10.0 to 9.2 MB. The fullest phone went from 10.1 to 10.2 MB.
With six holders or fewer portions are not asked for. In `thin`, four phones' portions added 88 requests for under 1 MB, and their slices had to be cut all the same.

### Syncs with custody off (0b5277d)

A sync waits only for pages that it would send, the newest term's pages are made first, and four phones sync at a time until the backlog is safe. Our first try had only the first of those, and gained nothing:
the dead server's last page, which phones do lack, was the fifteenth in line. The three were timed only together. The backlog is now safe about 1 to 2 s after the last event, or 3 to 4 s on Wi-Fi.

### Figures

Two virtual machines of 8 cores with no other work, on seed 201; the tuning was on seed 101. Each figure is one run, and a row's runs were on one machine, but for 120 phones. Before is `ede3112`.
Both builds had the logging. The column for the rebuild is the gain of portions, and the rest of *settled* is that of the syncs.

| Case | Settled, s | Rebuild, s | Phones' CPU, s | Server's CPU, s |
| --- | --- | --- | --- | --- |
| `slices-only`; target 9.4 | 18.0, 22.6 → 9.0, 8.7, 8.8 | 10.5, 11.9 → 6.8, 6.6, 6.7 | 50, 59 → 19, 15, 17 | 9.1, 10.4 → 8.6, 8.4, 8.8 |
| … on four cores | 27.7 → 9.6, 10.8 | 17.8 → 7.8, 8.9 | 52 → 15 | 12.1 → 8.9, 8.5 |
| `slices-120-phones`; target 9.2 | 21.6 → 6.6, 6.9, 6.4 | 12.9 → 5.8, 5.3, 5.2 | 71 → 8, 6, 6 | 12.1 → 9.4, 8.2, 7.5 |
| `slices-only` on `ridgeback-wifi`'s channel | 22.6 → 12.0, 12.5 | 13.4 → 9.0, 8.8 | 58 → 17, 16 | 11.0 → 8.6, 8.6 |
| … with 20 phones | 7.3 | 5.7 | 14 | 6.0 |
| … with the scope `ward` | 9.3 | 7.4 | 19 | 8.4 |
| … with a third of the phones lost | 11.6 | 10.7 | 42 | 11.8 |
| … on an SD card | 16.1 | 14.1 | 20 | 10.0 |

On Wi-Fi the air is busy for 9.0 to 9.2 s, so twice the floor is all but out of reach there.
With the pacer that came later (`4d392e7`, no logging), `slices-only` settled in 9.3 s, and in 11.8 s on Wi-Fi.

**The server's CPU grows no faster than the events.** At 174,000, 324,000 and 624,000 it was 5.5, 8.6 and 13.2 s, which is 21 and then 15 µs for each further event. Those settled in 6.5, 9.0 and 13.5 s.

Three more checks ran on a shared machine, where only CPU and bytes mean much:

| Case | Phones' CPU, s | Fetched, MB |
| --- | --- | --- |
| Synthea's events, in pages of 4,096 | 1.8 → 1.2 | 0.8 → 0.8 |
| The scope `ward`, with 100,000 events. A phone then has only part of its portion, so we feared a loss. | 8.7 → 5.8 | 5.1 → 4.4 |
| Slices that 0.4.0 stored. Phones cut their portions when asked, and every promise held. | 50 → 46 | 10.7 → 9.1 |

## What is left

- **Absent phones' portions are cut as before.** With a third lost that is 760 requests. Coding a slice's shortest chains apart as well might spare many of them.
- **The server stores each slice with its page's index and heads**, about 75 KB, or near 60 MB in `slices-only`. We take that to be why an SD card doubles the rebuild. Storing them once would end the rule that each stored run can be read alone.
- **The last pages' cuts come one after another**, and leave the air idle for about a second.
