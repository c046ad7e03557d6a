# A restart that does not read the history

At 67 million events a restart took 9 to 10 s to its first stamp, and read 1.7 GB, which is a minute on a slow card. A review's profiles showed why. The store replayed every byte of its log.
The ledger read a summary of each of 4,100 pages, entered every stamp in the order, and numbered every entity. All of that then stayed in memory. [The manual](long-history.md) has today's figures.

## Making such a history

Playing writes through phones is too slow, so `drill/grow` stamps the generator's writes itself, and has the product's code seal them. It also opens a term each day, and enrols and retires the staff.
That mattered: two of the three faults under "What the drill found" come from the roster, and a history of one term with no turnover has neither.

## Pebble, or our own files

We loaded Pebble 2.1.7 with made-up keys in the shape of the two indexes at 67 million events: 4.1 million of an entity and a page, and 740,000 of one boot's stamps in a page.
It had its defaults and a Bloom filter. This is one run on two busy cores, and tuning would improve it.

| | Pebble | Our files |
| --- | --- | --- |
| Added to the disk | 170 MB | 11 MB |
| Written to make it | 1,220 MB, in 26 CPU-s | Each digest, once or a few times |
| To open it after a kill | 0.43 s | 0.12 CPU-s, for the whole ledger |
| To find that an id is new, as every write does | 42 µs, and it may read the disk | A binary search in memory |
| To find a chart's pages | 128 µs | A binary search for each 32 pages, in memory |

Pebble also has goroutines and files of its own, so the pure core could not use it and the simulator could not cut its power. And the pages' files had both indexes already, page by page. What was missing was a small way to know which page to open.

## The design

- **Stretches.** A phone's counters are consecutive and its stamps rise. The ends of such a stretch show that it is in order, and that nothing in it is stamped twice. So the order keeps only the ends, and reads
  the stamps between them from the pages when a write is resent. A page now costs the server's thread time for each author, where it did for each event.
- **Postings.** For each 32 pages, an entity has a hash of its kinship, a hash of its name, and a bit for each page. With both hashes, the usual question "has this wristband another spelling?" reads no file.
  We first meant to sort a page's own table by kinship. A release that changed how wristbands are folded would then have shown empty charts. Now only the digests depend on it, and they carry the release.
- **Tables of contents** are flat columns, read on demand through a small cache. At first that had a fixed 24 MB, which thrashed with ten times the phones.
- **Digests** store what stays in memory. One is believed only while each of its pages has the same runs, and files of the same names and sizes. Nothing else has to be kept in step, so there is no log.
- **The store's snapshot.** Hopping from header to header would have been simpler. But up to a third of a real log is small dead records, and each hop is a seek on a card.
- **The charts in use.** We had not expected this one. The first list after each start or enrolment judged every chart, and kept a verdict in memory for each blood unit that had been given.

| Change | Its own gain at 67 million events |
| --- | --- |
| The store's snapshot | A start reads 0.4 MB and the last segments, where it read 1.4 GB |
| Digests | A start reads 11 MB in 173 files, where it read the ends of 4,100 |
| Stored sizes of essentials | No share waits for 1.4 GB of runs to be read again |
| Stored counts and volumes | The first checkpoint and directory do not read every table of contents. Not timed alone. |
| The stored list | The first list judges the charts in use, and those written on since it was saved. Not timed at this size. |

The first stamp at 67 million events now comes after 0.64 to 0.89 s, and the target was 0.5. Opening takes about 0.35 CPU-s, in one thread: a third for the digests and a quarter for the roster.
The rest includes the start of the benchmark's phone, which we did not time apart, and which may be why 17 million was no quicker. Our first benchmark had that phone make 16,000 writes in each round.
None could become safe, and its own start grew to 6 s.

## What the drill found

`long-mission`, cut to 17 million events and 16 MB a phone so that its shares are as thin, with all 168 terms and 1,200 enrolments:

1. Every standing looked at the stamps of each retired phone, for 14 ms on the server's thread. A restart with 180 phones took five minutes. With the answer remembered, the next run took 7 s, on a busy machine and with every digest to make again. We did not profile the slow one.
2. A blank server never began its rebuild, because [the roster was too long](long-roster.md#a-roster-of-a-thousand-retirements).
3. The charts in use take far longer than 6 s: 108 s, though the drill's sample of them came at 33 s. The roster took 15 s of that. We have not found where the rest goes.

It then passed, and settled in 389 s, 1.54 times the floor of 253 s, in 420 MiB. The air was busy for 267 s and the server needed 420 CPU-s. It shared three cores with all the phones and a test run, so that is no quiet figure.
Even with no idle air, these bytes would miss 0.75 times the floor. The drill of 67 million events has not been run.

## What still grows

| What | At 67 million events |
| --- | --- |
| Postings, stretches and a head for each page, in memory | 11 MB as digests |
| Writes through the API, each of which is a boot of its own | Under 80 bytes each, in memory and read at each start |
| The positions held in pages that have only their essentials, in a rebuild | About 85 MB, scaled from 17 million. A bitmap would take 8. |
| The roster, which a start reads twice | 0.1 CPU-s |
| A phone's request for a chart weighs it on the server's thread | One read for each of its pages that is not cached |
| The list of charts in use, after a change of release, zone, copied phones, or the wards that have phones | Every chart is judged again |

## A restart, measured for 0.7.0

go run ./internal/harness/drill/grow/site -dir site -events 67000000
    bench/long_history.py ./lifeboat site --cold

These are the worst of three restarts after `kill -9`, on two cores of an AMD EPYC. The time to the first stamp includes the start of the one phone. The reads are made one after another.

| Events | 1M | 17M | 67M |
| --- | --- | --- | --- |
| To the first stamp, s | 0.12 | 1.07 | 0.89 |
| Then the board; the daily report; the blood in stock, s | 1.4; 0.8; 0.5 | 1.6; 1.7; 1.2 | 2.0; 3.8; 5.9 * |
| Peak memory with those reads, MiB | 104 | 188 | 355 * |
| Read before the first stamp with a cold cache, in one run, MB | 21 | 7 | 19 |
| What that would add at 30 MB/s, by arithmetic, s | 0.7 | 0.2 | 0.6 |

\* On a machine that was heavily loaded, and with 16,000 writes where the others have 200.

150 million events have not been measured.
