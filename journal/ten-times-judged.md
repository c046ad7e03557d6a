# Ten times the phones, with copying between them

[The last work on this](the-rebuilds-cpu.md) left `ten-times` at about 70 s, unjudged and with no native phones. It also made two things worse than in 0.6.0: the charts of `no-limit`, and the server's memory.

*Loaded* runs had 8 cores for the server and all 2,000 phones, on a machine with a load of 30 to 100, and their disks in memory. Each is one run, on seed 1. CPU seconds mean more there than wall times.

## Why the outboxes waited

Outboxes wait while too many entries are unnamed, and two earlier trials had failed to say why naming was slow. The server started at most eight receipts in each turn of its loop, and the loop turned 10 to 30 times a second.
The site needs 600 receipts a second. Keepers' indexes go in the same queue, behind them. That is also why "run only four jobs at once" had shown nothing.

Up to 256 now start in a turn. The first server had been falling behind in the same way: when it died, 41,174 writes were not yet safe, and with this change 782.

## What native phones added

The scenario as written had never been run. It took 161 s, with 416 CPU-seconds, of which 89 were the loop's. Phones were short of CPU in the outage too, so their copies were more scattered than they need be.

| Cause | CPU-s | Change |
| --- | --- | --- |
| An outline was made when a holder was free. By then its page was on disk, where entries are in order of chart, so each read back a whole page. | 74, and 40 GB of garbage | It is made at once, in a job. A late receipt reads the small runs that its writes were first stored in. |
| Reviewing many thousands of short conversions | 17 of the loop's | Once 2,048 are waiting, the rest of that backlog's short pieces are copied as pages. Most of those pages were being made anyway. |
| Sorting every holder's list again when any had changed | 20 of the loop's | They are sorted author by author, and less often when they are very long. |
| Asking of each page whether keepers want it | 4 of the loop's | It looks only at that page's positions. |

## Each change's gain with no native phones

Loaded, on 4 cores. The changes were made together, so each row is its own part of the two profiles.

| CPU-s until the server had everything | Before | After | Change |
| --- | --- | --- | --- |
| Building receipts, indexes and copies | 22.8 | 12.2 | Receipts are on time, and read small runs |
| Counting copies | 4.8 | 2.2 | Sets are searched with no callback, and intersected in one pass |
| Looking for an outbox to ask | 3.0 | 1.9 | A search that finds nothing is not repeated in that turn |
| Filing indexes and essentials | 23.4 | 18.3 | Plain wristbands skip Unicode's tables, which was 2.9 of that |
| Collecting garbage | 19.7 | 14.5 | |
| Old bodies, on cores that were idle | 12.4 | 20.9 | |
| All; the loop | 217; 37 | 193; 27 | |
| Settled; charts in use, in s | 63; 61 | 59; 49 | |

The second run was judged, and kept every promise for 13.1 million writes.

## The first readers

On `no-limit` the sample of charts was read just as the rebuild ended. A log of each read showed three causes.

- A chart in use that was read a moment before the last page came was not early. It fell back to a whole read, which decoded every old page for 7.6 s, and was then refused for its stale view. It now tries again.
- Old pages were decoded on every core, and the checkpoint's check decoded them on one more. Each reader is now left a core, and the check waits.
- Then 180 phones' syncs and the backlog's pages began. Those now wait for readers, for up to 10 s.

I first guessed that the second was the whole cause. With that alone, the charts took 7.7, 8.9 and 12.9 s on a quiet machine.
Lower priorities from the operating system would do the same with less code. They were not tried: on a shared machine they would starve the decoding, and each system has its own call.

## Memory

The peak is 1.7 times what is live, and about 80 MiB more. These sizes are from heap profiles of `ridgeback-wifi` and `no-limit`.

| What was live | MB | Change |
| --- | --- | --- |
| A copy of the whole snapshot, kept as the room of an empty list | 19 | Only the wanted entries are copied |
| A workspace for the checkpoint's check, and one for each reader of an old chart | 22 each | The check waits, and readers share one |
| A page that the scrubber was reading back | 8 | It rests while pages are coming |
| The backlog's entries, after holders had made them safe | 30 to 39 | Their pages are filed |

The cache of tables of contents grew with a page's authors. A large site's pages can have few, and making its snapshot then read every table for every chart. The room now follows the tables of the last four days.
