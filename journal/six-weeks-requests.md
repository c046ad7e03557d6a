# Requests that grew faster than the job

One run each, with two workers, on a 32-core machine at a load of 40 to 90.

## Six weeks

The history is the 16.8 million events of `BenchmarkRebuild`, in a real server's folder: 49,524 patients, of whom 5,940 are in care, and 103,223 units. It has no phones.

| Request | Before | After |
| --- | --- | --- |
| A restart | | 3 s, 205 MiB |
| `status`; `missing` with no gaps | 37 ms; 26 ms | |
| A chart of 2,000 events in 1,025 pages | 120 ms | 83 ms |
| **The first board and blood list** | 284 s of CPU, 3.6 GB | 110 s, 1.9 GB |
| `export`, JSON Lines (7.1 GB) | 49 s of CPU, 425 MiB | |
| `export`, CSV | 317 s, 1.4 GB | |
| **`export`, FHIR** | over 9 GB when it was stopped | 2.6 GB when it was stopped |
| `verify` | 110 s, 99 MiB | |

**The board** had two faults. Each chart was searched for in all 1,025 pages, so the ledger now keeps a chart's first and last page. And the doses of every patient who had left were folded, and their alerts kept.
The list of charts in use made the same fold. On a twentieth of the entities, the two changes took patients from 6.5 s to 2.6, and units from 1.2 s to 0.3.
Most of the memory that is left is 860,000 open alerts of double doses. The generator gives doses at random, and this history's authors see nothing of the last page, so a real site would have far fewer.

**FHIR** kept every dose until the whole history had been read. It now reads one patient's at a time, and gives the same bytes for 324,000 events. It still keeps which order each dose
counts against, where the dose names none, and every record of blood and of moves.

So **CSV, FHIR and this history's board do not fit a server of 1 GiB at six weeks**, and the first board takes about a minute. `missing` with gaps was not timed at this size.

## A chart of 500,000 readings

Three callers at once ask a real server for `?last=10`, twice.

| | 0.3.0 | Now |
| --- | --- | --- |
| A fridge: peak memory; the last answer | 1,250 MiB; 2.4 s, then 2.6 | **48 MiB**; 0.8 s, then 0.6 |
| A patient | 1,378 MiB; 2.6 s, then 2.0 | 583 MiB; 2.7 s, then 2.0 |

A type with no state is read a page at a time, keeping only what its last lines depend on. A long chart's fingerprint goes on from the last read's. A patient is still folded whole, since an alert can rest on any reading;
that row's gain is mostly from [reading one large chart at a time](request-limits.md).

## An outbox of 500,000 writes

Each batch, receipt, report and status walked every write. They are now tallied in sections of 1,024.

| | Before | After |
| --- | --- | --- |
| `BenchmarkHandOver`, µs an event at 50,000; at 500,000 | 27; 41 | 32; 31 |
| A real phone's CPU until all are safe, s | 27.7 | 20.8; 20.1 |
| Its peak memory, MiB | 821 | 893; 870 |

The cost is now linear, and still high. Over a quarter is the store compacting a folder that is over its budget, and a fifth is the collector. **Memory did not improve**: every write is kept decoded.
Keeping canonical bytes in place of that should save about a third, and was not built.
