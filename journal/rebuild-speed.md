# Getting the rebuild to the speed of the channel

Ridgeback: 1.31 million events, 20 Mbit/s, a floor of 19.1 s. Unless a line says otherwise, these are single runs on a
32-core machine that other work kept at a load of 20 to 100, so times are a second or two worse than on a quiet one and
the byte counts are what to trust. [The figures of 0.3.0](figures-0.3.0.md) have the quiet times.

## Steps

| Change | Rebuild, s | On the air, MB | Write p99, ms |
| --- | --- | --- | --- |
| First run: canonical bytes under zstd, pages of 8,192 | 46.3 | 92.6 | 121 |
| The modelling coder (`journal/body-coder.md`); this is `first-rebuild` | 22.2 | 40.9 | 144 |
| Outboxes unpacked off the loop; own pages made after the rebuild | 21.8 | 40.6 | 141 |
| Pages of 16,384 | 20.8 | 38.0 | 487 |
| Short jobs no longer queue behind page decoding; steadier speed estimates | 20.7 | 38.3 | 115 |
| The same on a quiet machine, three runs (a8d53e4) | 19.2 to 19.4 | 38.1 | 91 to 106 |
| One core left to the links while decoding keeps up, three runs (30ac5b7) | 19.1 to 19.3 | 38.0 | 77 to 107 |

The last change is inside the noise. It was kept for the lower median of the runs' write p99, 83 ms against 103.

## Where the time goes now

Counted by message kind in one run, with airtime worked out from the channel's rules:

| What | MB | Seconds of airtime |
| --- | --- | --- |
| Pages: indexes and essential bodies | 5.6 | 2.2 |
| Pages: other bodies | 25.6 | 10.2 |
| Outboxes | 3.0 | 1.2 |
| The backlog's index, to three keepers and back to each author | 1.7 | 0.7 |
| Live writes, their receipts and copies | 1.5 | 0.6 |
| Handshakes, reports, grants, pings | 0.7 | 0.3 |
| Extra for the 20 phones at 2 Mbit/s, on their own outboxes, receipts and handshakes | | about 2.2 |
| Contention and loss | | about 0.6 |

That leaves about a second: the start, the last page's decoding, and gaps in the channel. Nobody else has the slow phones'
outboxes, so their share cannot be moved. What remains to gain is in the coder.

## Page size

| Entries a page | Size against `xz -6` | Time to fill at 60 a second |
| --- | --- | --- |
| 4,096 | 0.80 | 68 s |
| 8,192 | 0.72 | 137 s |
| **16,384** | 0.67 | 273 s |
| 32,768 | 0.63 | 546 s |

A larger page has a longer tail, which phones are sent once as a tail and again as a page. At 16,384 we worked that out at
38% of the airtime at peak, against a limit of a third. So when pages fill faster than phones sync, most phones now skip
the tail. One phone every 10 s still takes it: otherwise a rebuild would piece up to a whole page together from keepers'
copies, at about 170 bytes an entry in place of 25. At 32,768 an offline chart could be 14 minutes old, to save 0.8 s.

Sealing the tail afresh for each phone was 48% of all CPU while a history was played. It is now sealed once, in eighths and
sixty-fourths.

## Grants and senders

The design suggests a fixed cap near 80 KB. We let the cap follow the time that grants take, aiming 22 ms above the idle
round trip, since the same server must serve 2 Mbit/s, ten channels and no limit. At 20 Mbit/s it settles at 55 to 70 KB with
three or four senders. [A later sweep](grants.md) compared it with the fixed cap, and changed those settings.

Three guesses were wrong.

- **That a quiet transfer means a sleeping phone.** Its bytes stopped counting after 100 ms. At 2 Mbit/s the handshakes alone fill the channel for four seconds, so every transfer looked quiet, 236 started at once, 82 phones timed out, and 2.5 MB was fetched and thrown away. Now a transfer is discounted only if a later grant has been answered. The peak is 8 transfers.
- **That the gap between two chunks shows a phone's speed.** It does, but 2 KB takes 0.8 ms and the hosts jitter by more. In `night`, 41 of 70 phones were marked slow, where 8 were, so really slow ones were asked for pages, at 1.4 s each. The estimate now allows for jitter, and among slow phones the least slow is taken. Under heavy load it still marks about 20 fast phones of 180 as slow, which costs little.
- **That routine copies could share the window.** New transfers took the room before running ones, so 48 syncs crawled side by side. With custody off, the backlog was still not safe after three minutes.

## The index of the backlog

Rule 3 taken literally sends each of 180 phones the index of every other's backlog: 72,000 entries at 5.8 bytes, up to 75 MB in all.
So while much is unnamed, three keepers are sent it and receipts wait for them. That wait added a round trip to live writes, and
was their p99. A live write now waits 20 ms, and then carries the index itself.

We considered stamping the backlog in a lower term of its own, shown to nobody until the rebuild ends. It would save the 1.7 MB,
but keeps staff's writes at `local` for 15 s longer and needs two open terms throughout the server. It was not built.

## Two thousand phones

Ten times the site, with 600 writes a second on ten channels, did not finish at all at first. Each fault was something that costs
nothing with 180 phones.

| Fault | How it showed | Change |
| --- | --- | --- |
| A receipt that had waited 300 ms went with the whole outstanding index | 1,000 transfers of 170 KB filled the window, which delayed the keepers, which lengthened the index | Long indexes go one at a time |
| Copies were counted over every phone at every step | A quarter of the loop | A pause that grows with the site |
| Live receipts carried the index after 20 ms | 57 MB, a third of all bytes | An allowance of 50,000 entries a second |
| A receipt for a resent write read its whole page | Half of all CPU; 7% fetched after 118 s | The last six pages read stay decoded for 2 s. Rebuild: 98 s |
| One busy channel shrank the window for all ten | The window stayed near 200 KB | It follows the quickest of the last few grants. Rebuild: 80 s |
| Keepers took turns, which we added to spread their load | Each new keeper needs all that is outstanding: 150 MB went down | Reverted. Rebuild: 62.5 s |

The last was a wrong guess: a keeper's channel carries the index of 400,000 events a second, far more than the loop stamps. The larger
window has a price. Write p99 rose from 444 ms to 990 ms between the 98 s run and the last, and memory from 1,378 to 1,815 MiB.

## With no bandwidth limit

Here the server is CPU-bound. In a profile of 17.7 s, decoding pages is 49%, laying them out by entity 16%, unpacking outboxes 6%
and garbage collection 6%. Plain zstd decodes far faster, but it more than doubles the time on a real channel, which is the
case that matters. We could also call a page readable once its seal is checked, and decode it when first asked. That would move the five
seconds to the first nurse who opens a chart, so we left the miss.

## Finding entries by entity

A chart can touch every page, and a page takes about 90 ms to decode, so charts cannot be read from pages. The server keeps a
second, decoded copy: one file a page, grouped by entity, with a summary that a restart reads in place of the pages. It is about
ten times the size of the pages, is never synced, and can be deleted. The design's own figures ruled out an indexed store for this:
5 s in Pebble for 1.2 million rows, where writing these files takes about 3 s of CPU, hashing included. [The alternatives](entry-store.md) were built and measured later.
