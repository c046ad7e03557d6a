# The store: our own log, not Pebble or bbolt

## The problem

Servers and phones keep the same things: pages of 100 to 300 KB that are already compressed, and small records
that live for minutes. Nothing is looked up by range. Three needs made the usual answer, a library, doubtful:

1. A phone's budget is *all bytes on disk*, and the engine fills 85% of it. Whatever the store wastes is history that
   the site does not have.
2. The drill runs up to thousands of phones in one process.
3. A flipped bit or a zeroed page must cost the records that it touches and no more, and be named. A phone with one bad
   sector may be the only holder of something else.

## What was tried

The same three workloads ran on each store (`bench/stores` in commit 44f0d83: `go run . log|pebble|bbolt server|phone|fleet`).
Medians of three runs with `GOMAXPROCS=2`, on a shared AMD EPYC virtual machine with ext4, where a small synced commit takes well under a millisecond.

- **server**: 400 MB of pages, five to a synced commit; then 5,000 synced commits of six small puts and six deletes.
- **phone**: 6,700 put, put, delete cycles and 305 pages, keeping 13.6 MB of 16 MB and dropping pages at random. No fsync.
- **fleet**: 200 open, idle phones with about 2 MB each.

Pebble 2.1.7 had compression off, and on phones a 512 KB memtable, 256 KB tables and eager compaction. bbolt 1.5.0 had a
bucket for each page, so that a change does not rewrite its neighbours.

| | Log | Pebble | bbolt |
| --- | --- | --- | --- |
| server: load 400 MB (making the data included) | 1.87 s | **1.68 s** | **1.67 s** |
| server: commit, p50 / p99 | 0.48 / 0.85 ms | **0.22 / 0.50 ms** | 0.55 / 1.31 ms |
| server: open | 150 ms | **34 ms** | 56 ms |
| server: bytes written | **419 MB** | 821 MB | 586 MB |
| phone: peak on disk, of 16 MB | **15.2 MB** | 57.0 MB | 16.6 MB |
| phone: time in the store | **0.13 s** | 0.63 s | 0.31 s |
| phone: bytes written | **67 MB** | 234 MB | 230 MB |
| fleet: memory for each | **20 KB** | 1,718 KB | 75 KB |
| fleet: goroutines, open files for each | **0, 1** | 8, 8 | **0, 1** |

The phone's time flatters the log: without fsync it holds back up to 32 KB, and the others were given each commit as it came.

## Why the log

On a server alone Pebble would win: its commit takes half the time. The log loses there by a quarter of a millisecond, in a write
that is allowed 100, and it opens more slowly because it checks every byte. But Pebble took 3.6 times a phone's budget, and 2,000 phones would need
3.4 GB and 16,000 files.

bbolt came closer than I expected, and is the real alternative. It missed the budget by only 4%, which a smaller live share would mend. What rules it out
I took from its design and did not measure: its file never shrinks, so a phone whose budget is cut cannot comply without a second copy, and its data pages
have no checksums, so a flipped bit in a branch page misplaces a whole subtree. One store for both roles also means one format to recover and one to verify.

## Decisions inside the log

These were reasoned, and then tested, but not built both ways.

**Damage or an unfinished write?** At the end of a log they look the same, and a log that is cut at a record's boundary looks like nothing at all. A commit mark
inside the log is cut off with the rest. So the synced length of each segment goes in a second file, written *after* the fsync and not itself synced. It can
be stale but never ahead, and costs no second fsync. The price: a bit that flips in the last seconds before a power cut can pass as an unfinished write.

**Finding the next record after noise.** Values come from outside, so a fixed magic number could be planted in one. Each segment has a random salt, kept in its file name where no
page of damage reaches, and each header's checksum starts from its own offset. The test stores a segment inside itself.

**Which segment to compact.** Oldest-first lets every tombstone be dropped, but at 85% full it copies up to 5.7 bytes for each that it frees, and custody pages never
leave. Most-garbage-first needs to know when a tombstone is spent, so a tombstone names the segments that it overrules. With segments of a 64th of the budget
most pages sit alone in a file, and dropping one is an unlink: the phone workload wrote 67 MB for roughly 65 MB of puts.

## How it is known to be right

A model knows every state that the contract allows after a crash. One test fails a tenth of all disk steps (before, after, or torn by sector) through 400 power cuts.
It passed at the first run, which proved little, so I planted eight faults, and each was caught:

| Planted | Caught by |
| --- | --- |
| drop every tombstone in compaction | the contract, crash and compaction tests |
| forget a dropped tombstone's span when its key is live again | the crash and compaction tests |
| note a moved key's first segment one too high | the crash and compaction tests |
| apply tombstones found beyond a torn write | the crash test |
| trust the file after a failed write | the crash and deleted-head tests |
| remove a segment before the manifest forgets it | five tests |
| leave the offset out of the header's checksum | the segment-inside-itself test |
| never compact in line with a write | the budget test |

The last also exposed a real weakness. A reader beside a busy owner reopened every segment on each attempt, and with many of them it lost
the race 1,000 times running. It now keeps the files that it has.

## What a failed fsync leaves behind

That model fails steps above the file system, so it cannot see the page cache. Reading the code against what Linux promises found three gaps,
each needing a failed or interrupted sync first. None was seen on a real disk; each has a test that plants it.

- After a failed fsync, pages can stay readable and be marked clean. The owner cut them off, but if it died first, the next one read them,
  synced to no effect, and trusted them. Opening now writes again, in place, all that lies beyond the manifest's length.
- A new segment whose name failed to sync was only synced again. It is now removed and made afresh.
- A folder that already existed was taken to have a durable name. That is now synced whenever the folder has no segments.

## Still weak

- If damage destroys the *header* of a key's newest record, an older value of that key can return. The damage is reported. Runs are never overwritten, so this touches only outbox states and small settings.
- A file that gives read errors stops the store from opening until it is moved away.
- The power cuts here are simulated above the file system. They say nothing of a disk that lies about fsync.
