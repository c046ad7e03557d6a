# How the drill gets through 72 hours, and how it times a rebuild

The drill has to fill 180 phones with 1.2 million events by the product's own sync and pruning, wait out a 20-minute
outage and sleepers that come back later still, and yet be quick enough to run after every change. All figures here
are from a 32-core machine that other jobs kept at a load of 15 to 100, so wall times are high and noisy. CPU times
and bytes are steadier.

## The history

The history runs the real server host and phone host in one process, over pipes, with a clock that jumps. The first
plan was a loop of its own around the two deciding cores. That would have been a second copy of the group commit, so
the server host got one method that attaches a link instead.

| Version | Ridgeback's history | CPU | Traffic |
| --- | --- | --- | --- |
| Each phone syncs 40 times at its own moments; zstd pages (9b7ff91) | 110 s | not profiled | 17 GB |
| The same, once pages used the modelled codec | 398 s | 2,354 s | 7.2 GB |
| Syncs at page ends, shared decoding, nothing transient compressed (9ea660a) | 91 s | 470 s | 7.9 GB |

I expected hashing and writing 180 copies of every page to dominate. It did not: SHA-256 and the stores together are
about 50 s. The profile of the 2,354 s showed:

- **1,030 s sealing runs that a page soon replaces.** A sync in the middle of a page has the server compress the unfinished
  part afresh, 7,200 times. All phones now sync together at the end of a page, where nothing is unfinished, and tail
  copies and writes go uncompressed. This is also a cost of the product's ordinary day, though a small one at 0.6
  syncs a second.
- **594 s on 36 ward phones**, each decoding every page and encoding its slice. They now share the decoding, and make no
  slice of a page that will have aged out by the end. The 121 s left is the slices' encoding. It stays, because slices
  cross the air in a thin rebuild and must be their true size. Phones of one ward cannot share it, as each slice has
  its phone's own writes.

What then limits the wall time is the server's one thread, at about 0.35 ms for each batch of writes. With three
writes to a batch, a quarter of Ridgeback took 46 s. So each phone writes its share of a whole page at once. Every
event lands in the page that it would have been in anyway, but grouped by phone. To see whether that flatters the
codec, I sorted 16 pages back into time order and encoded them again:

| Site | As the drill made them | In time order |
| --- | --- | --- |
| Ridgeback, pages of 8,192 | 26.87 B an event | 26.78 |
| Ten times, pages of 16,384, rounds of eight pages | 26.33 | 27.47 |

So Ridgeback's pages are 0.4% too large, and those at ten times are 4% too small. Its rebuild is flattered by as much.

With 2,000 phones, each commit of the server walks the roster, so more writers at once should share that cost. From
16 to 40 writers, the rate went from 26,000 to 32,000 writes a second. At 256 it fell to 10,000, because each receipt
then brings the index of all that is in flight.

I had aimed at well under a minute for Ridgeback and a few minutes for ten times, and met neither. Ten times took 11
minutes. A whole Ridgeback drill that was confined to two cores took 6 minutes and 426 s of CPU, of which the history
was 4.5 minutes.

A phone syncs when it starts. If the real stretch began just before the fault, every phone would hold everything up
to the last seconds, and coverage would be thicker than life. So the real server starts one sync period earlier, and
the drill gives each phone its own moment in that period.

## Skipping time

Calendars jump and timeouts do not, except when no server runs: then 20 minutes must really have closed the hung
connections. While a server runs, a skip is a series of hops with the radio's limits lifted, since 15 minutes of
routine copies would otherwise take minutes of airtime.

The first version let the clock run during a hop, and waited for the phones to be calm. At full size new writes kept
coming, so the site was never calm and never stuck either, and one hop of `night.json` lasted two minutes. The clock
now stands during a hop. It also stands while the drill reads the phones' disks before a start, which can take seconds
with many slices.

One rule keeps a skip from hiding work: whenever an awake phone holds something that the server lacks, time is real.
A limit of 20 s without progress on a quiet channel, and of 90 s for the backlog, keeps a stuck product from hanging
the drill. The report says when either was used.

## Timing a rebuild

The server's own state cannot end the clock: it is `caught-up` while an awake phone that it has not yet heard holds
more. Counts are not enough either, since live writes raise them. So the drill takes the set of positions on each
phone, and asks the server for its exact set. The final export must then contain them.

I first counted every unsafe write in an outbox as backlog. In `thin.json` that included 14,000 writes that the dead
server had stamped, in pages with permanent holes, and the figure never came. It now counts writes with no receipt.

`xz -6` takes minutes on Ridgeback's lines. A plain sample would be too large, since xz starts with an empty window,
and that would flatter every ratio. The drill compresses 8 MiB and 16 MiB from the same point and takes the difference
as the rate. That gave 47,765,095 bytes, where the whole text gave 47,769,480. Only that one text was checked.

## What it found

The first 200 drawn drills (seeds 100 to 299) broke no promise. Their notes showed two faults that no promise covers:

- A phone stayed busy for ever, and so would never sleep, if a write that it had sent again was called safe before its
  receipt came. That is fixed.
- A phone whose server died between the handshake and the welcome waited 30 s before it looked elsewhere (seeds 119
  and 132).

Another 200 (seeds 1000 to 1199, at 4cf5f46) broke none either. Both sets ran 25 or more at a time on the loaded machine.
