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

## A core for the loop, and a trial that was not kept

The loop gets no more of the cores than any one job. A server of four cores or more now leaves it one in a rebuild. The API also refuses a chart with no fold while over 100,000 writes are still owed.
Together, in one loaded run, those gave 53 s and 163 CPU-seconds, against 59 and 193, and the charts took 52 s against 49. A third of the CPU saved is only old bodies that were decoded later.

The air carried about 6 of its 25 MB/s, since the server asks for more only once a turn. I tried multiplying the senders by the length of the server's own turns, up to three times, at sites of 600 phones or more.
In one loaded pair it took 94 s against 53, though the server got only two cores in the slower run. No gain was shown, so it is not in.

## Where it stands

These are single runs on a quiet machine, on seed 5121, two at a time. Each was judged, and kept every promise. **This release's two runs had the trial above**, which was dropped afterwards, and their disks were in memory.
0.6.0's disks were real. The code as it now is has not been timed on a quiet machine.

| `ten-times` | 0.6.0, 4 cores | Now, 4 cores | Target | Now, 8 cores, no native phones | Target |
| --- | --- | --- | --- | --- | --- |
| Charts in use, s | 34.0 | 31.5 | 12 | 18.6 | |
| Settled, s | 55.1 | 40.8 | 30 | 32.5 | 20 |
| All decoded, s; the slowest first read of an old chart, s | | 50.8; 6.8 | | 33.9; 0.6 | |
| CPU-seconds; the loop's | 198 | 139; 20.9 | | 173; 16.8 | the loop's, 8 |
| Peak memory, MiB | 1,171 | 1,043 | 2,048 | 1,102 | |

Every target of time there is missed.

| Target | Roofline | What stands between |
| --- | --- | --- |
| Settled in 30 s on 4 cores | 139 CPU-seconds are 35 s | Sealing the backlog's pages is about a seventh of the work, and decoding and filing indexes and essentials a fifth. Copies in a cheaper form would take out most of the first. |
| Settled in 20 s on 8 cores | 395 MB are 15.8 s of air | The air was half used. |
| Charts in use in 12 s | The outboxes are about 30 MB and 35 CPU-seconds, and the sample's reads about 10 more: some 11 s | No chart is given until every outbox is in, and the outboxes share the cores and the loop with old essentials. |
| The loop at 8 s | Stamping and committing are under 4 s | No one part of the rest is large: receiving, asking, counting copies, surveys, standings, storing pages. |

| Loaded, seed 5101, judged | Before | Now | 0.6.0, on three other seeds and a quiet machine |
| --- | --- | --- | --- |
| `no-limit`: settled, s (target 5.5) | 5.1 | 4.9 | 7.3, 8.4, 8.9 |
| `no-limit`: charts in use, s | 8.3 | 8.6 | 4.3, 7.9, 8.8 |
| `no-limit`: peak, MiB | 455 | 386 | 316, 324, 346 |
| `ridgeback-wifi`: peak, MiB | 380 | 300 | 270, 272, 283 |

Two loaded runs of `no-limit` in between took 18 and 20 s for the charts. The one that was logged had met the whole read that is described above. That depends on when a read falls, so one run does not show that the slow cases are gone.
With only the first changes, three quiet runs settled in 4.4, 4.6 and 5.2 s. Memory is still a tenth to a fifth above 0.6.0's.

## Not built

Surveys still visit every page and phone, at 1.4 CPU-seconds. Pages are still hashed twice, at about 4. Answers are still assembled and checked on the loop, at about 3.
The stored summaries were in none of these profiles, since they wait for the rebuild.
