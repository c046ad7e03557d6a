# Finding entries by entity: sheets, Pebble, or nothing at all

## The problem

Pages are in order of time and are packed for the air. A chart is one entity's entries, from any page. So the server either keeps
a second, decoded copy, and pays for it in every rebuild, or it decodes pages whenever a chart is opened. We had chosen the copy by
argument. Once the rebuild was bound by the server's CPU, the choice needed numbers.

## Three stores

All three are in `bench/entries` at commit 6b01064, behind one harness. They read the same pages through the same decoder, each
builds the index of stamps that a server needs, and their charts hash the same.

- **Sheets**, the ledger as it is: one file for each page, grouped by entity, with a summary that a restart reads.
- **Pebble** 2.1.7: one row for each entry and entity, keyed by entity and position. It had no log, a 32 MB memtable, 32 KB blocks,
  lazy compaction and one batch for each page, and did not write an essential entry twice.
- **On demand**: a rebuild decodes only the indexes, and keeps which pages name which entity. A chart decodes its pages on both cores, with no cache.

The pages come as in a rebuild: every index with its essentials, then the rest. `GOMAXPROCS=2`, on a 32-core AMD EPYC virtual machine that
other work kept at a load of 35 to 60, with files in the page cache. The three charts are spread evenly over the history.

**1.2 million entries**, which are 29 MB as pages. Medians of three runs.

| | Sheets | Pebble | Pebble, Snappy | On demand |
| --- | --- | --- | --- | --- |
| Rebuild, s | 4.7 | 9.8 | 8.3 | **1.1** |
| Its CPU, s | 9.0 | 16.2 | 16.1 | **1.9** |
| The same if pages come whole | 7.2 | 10.3 | | |
| Peak memory, MiB | 190 | 210 | 219 | **79** |
| Disk, MB | 296 | 365 | 176 | **6** |
| Restart, ms | **105** | 441 | 756 | 128 |
| Chart of 30, ms | 0.35 | **0.17** | 0.23 | 1,150 |
| Chart of 2,000, ms | **1.6** | 2.1 | 5.4 | 2,780 |
| Chart of 100,000, ms | **62** | 110 | 131 | 2,720 |

**12 million entries**, one run each.

| | Sheets | Pebble | On demand |
| --- | --- | --- | --- |
| Rebuild, s (CPU) | 62 (124) | 131 (234) | **15 (27)** |
| Peak memory, MiB | 781 | 901 | 757 |
| Disk, MB | 3,184 | 5,507 | **190** |
| Restart, s | 5.9 | 6.2 | **5.0** |
| Charts of 30, 2,000 and 100,000, ms | 0.4, 12, **58** | 0.5, **1.4**, 190 | 1,400, 33,000, 31,000 |

## Why sheets

**On demand** would meet every rebuild target at a stroke, by leaving the work to whoever opens a chart. Our spread-out charts are its
worst case, but the generator's own patients touch 7 of 73 pages at the median and 22 at the 90th percentile. At the 37 ms a page seen here, that is
260 and 810 ms, against a target of 50. A cache that held every open chart's pages would be the sheets again, in memory. It also
leaves out the site's fingerprint, which needs every body. If a server's disk were ever too small for sheets, this is the way to go.

**Pebble** is better than I expected at reading, and wins where a chart is thinly spread: 2,000 events over 732 sheets are 732 files
to open, where Pebble has them side by side. That grows with the history, and is the figure to watch; at ten times it is 12 ms of
the 50, with a warm cache. But Pebble takes 1.4 to 1.9 times the CPU in the one place where we have none to spare. It also starts
goroutines of its own, so it could not run in the simulator as sheets do.

## Making sheets cheaper

A profile of a real ten-times rebuild had 191 s of CPU. Decoding for the ledger took 68, laying out and writing sheets 20, and the collector 16.
Installing sheets and working out the order took 8 s of the one deciding thread. What grew faster than the data was cache misses:
a page of that site names 4,400 entities and most of 2,000 authors, and each was a walk through pointers in a large heap.

- A job decodes and lays out in memory that the ledger lends it, and writes its file 256 KB at a time.
- Jobs number and sort a page's entities, so the deciding thread only writes versions into an array.
- A boot's chunks of stamps lie side by side.
- The page that is being stamped is allocated once, and a commit no longer scans its page's thousands of runs.

`BenchmarkRebuild` and `BenchmarkBacklog` in `internal/core/ledger`, with the ledger of 5419887 and the new one running side by side on one decoder.
Medians of three. The file format did not change.

| | 1.2 million, before | After | 12 million, before | After |
| --- | --- | --- | --- | --- |
| CPU, s | 7.0 | 6.7 | 98 | 80 |
| On the deciding thread, s | 0.22 | 0.20 | 9.5 | 5.6 |
| Allocated, GB | 1.7 | 0.8 | 23 | 10.5 |
| Peak memory, MiB | 185 | 166 | 791 | 754 |

Stamping and storing 720,000 writes went from 2.7 s to 1.9 s. At Ridgeback the CPU gained is hardly more than the noise. Ten times the entries now cost 12 times the CPU,
down from 14. The deciding thread's share still grows 28 times: every stamp goes into an index of over 200 MB.

Memory in a real `usb-copy` rebuild still peaked anywhere from 331 to 420 MiB, just as the jobs end and the backlog is made into pages.
The server now collects at 1.7 times its live heap in place of twice, and three runs peaked at 265 to 306 MiB. In three pairs of the larger
benchmark that cost from nothing to 7% of the CPU.

## Wrong guesses

**That the first stage need not be decoded twice.** A page's index and essentials are decoded and written as a sheet, and then again with
the rest: about 20 s of CPU at ten times. Commit c98db38 parses them back from the sheet instead. That takes 8 ms a page against 12 to decode them, and
makes three times as many allocations. Over 12 million entries the two ways took 89.1 against 90.2 s, and then 80.9 against 80.4 s, so it was removed. What would
save the 20 s is to skip the first stage when the CPU is short, but then allergies would wait for the last page of notes.

**That one buffer would be quicker than two.** The fingerprint wants entries in position order, and the file by entity. Encoding them
straight into the file, and hashing them from there, took 12.2 ms a page. Encoding in order and then copying takes 7.6 ms, as it reads the entries
and their bodies in the order that they lie in memory.
