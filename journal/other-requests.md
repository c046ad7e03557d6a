# The requests other than a rebuild

The rebuild had been profiled many times, and nothing else at full size. So we timed every other thing that a user calls,
on a small site and on a large one, and fixed the worst.

## Method

A script drove the real binary over loopback, with the server at `GOMAXPROCS=2`, to which it adds two threads. Times are
from starting the command, or sending the request, to its last byte. CPU is the server's and the command's together.

- **Small:** a new site, three phones and 2,000 events.
- **Large:** a copy of the server's folder from a prepared Ridgeback drill, with 1,217,239 events. Its 180 phones were
  written off, so that it stood at `whole`, and three new ones were enrolled.

The machine was a shared 32-core x86 with a load average of 45 to 220, and the server was not pinned. So the wall times are
noisy, and a server with two real cores can do no better than half of the CPU time. Each column is one run of the script; `n` is how
many requests its median is over.

| Request | n | Small | Large, before | Large, after | CPU, before → after |
| --- | --- | --- | --- | --- | --- |
| `status` | 5 | 24 ms | 19 ms | 21 ms | |
| `missing`, no gaps | 5 | 19 ms | 16 ms | 18 ms | |
| `missing`, 853,159 gaps | 3 | | 5.5 s | **1.4 s** | |
| `missing --json`, the same (118 MB) | 3 | | 6.0 s | **3.4 s** | |
| `export`, JSON Lines | 3 | 24 ms | 2.0 s | **0.95 s** | 3.0 → 2.8 s |
| `export`, CSV | 1 | 35 ms | 7.9 s | **3.7 s** | 10.5 → 9.9 s |
| `export`, FHIR | 1 | 111 ms | 39 s | **22 s** | 61 → 56 s |
| `verify` | 1 | 13 ms | 4.8 s | 4.9 s | 9.4 → 8.9 s |
| `invite` and `phone join` | 3 | 59 ms | 38 ms | 54 ms | |
| A phone's first sync, to its last byte on disk | 1 | 0.05 s | 0.41 s | 0.56 s | |
| First ward board, 8 s after the start | 1 | 24 ms | 4.6 s | **0.85 s** | |
| First ward board, asked for at once | 1 | | 4.6 s | **3.1 s** | 6.3 → 6.6 s |
| Later boards | 10 | | 274 ms | 264 ms | |
| First blood list | 1 | | 1.1 s | **35 ms** | |
| Chart of 2,000 events | 100 | 16 ms | 12 ms, worst 36 | 15 ms, worst 68 | |
| Chart of 100,000 events | 3 | | 0.71 s | 0.65 s | 0.85 → 0.56 s |
| Chart of 2,000, beside a loop reading that one | 50 | | 15 ms, worst 28 | 17 ms, worst 39 | |
| A write to `stamped`, alone | 200 | | 5 ms, worst 35 | 7 ms, worst 31 | |
| A write to `stamped`, beside that loop | 200 | | 6 ms, worst 21 | 7 ms, worst 30 | |

The gaps are those of a blank server that has heard one Ridgeback phone. The first sync brings 13 MB, with no radio in the
way; at 20 Mbit/s that is over 5 s. The first board was timed straight after the start in the "before" run, when there
was nothing for a pause to change.

## What changed

**Exports.** The first plan was to read pages ahead inside the ledger. That would have put goroutines in the deciding code,
and the profile shows that it would have done little for CSV and FHIR: reading was 8 s of 75 s of CPU, and encoding 44 s. So
the ledger cuts its history into stretches, one for each page, and the export reads and encodes a few at once. All three
formats gave the same MD5 before and after, leaving out the first line, which in FHIR has the time. The gain is all from
using more threads: CPU time hardly moved.

**The board.** It hashed every chart for a fingerprint that it does not show (0.6 s), and folded on one thread. It now
reads only the entries and folds two charts at a time. That did not lower the CPU time that we measured, and the first board
still took 3.1 s. What helped was to fold it once the rebuild is over. That costs about 6 s of CPU, so it waits until there
is an API token: with none, nobody can ask for the board. A drill makes no token, so its figures do not include this work.

**`missing`.** On a whole site it is instant, and we nearly stopped there. In mid-rebuild, when it is really used, the server
sent 118 MB of JSON for the command to parse, and to print five lines of each chart. The server now cuts the lists for the
text form, and `--json` passes the server's bytes on.

**`status` on a full disk** printed only the disk's error. It now adds what the server has in memory, marked as such. We
checked it on a 2 MB tmpfs. `missing` and `export` still refuse there, since they promise only what is durable.

## Still slow

- The large board is 35 MB, because its 2,013 patients have 125,303 alerts, and nothing bounds a patient's list. That is
  why later boards take a quarter of a second. 122,818 of them are late arrivals, since the drill's fast-forward stamps
  its history in batches, long after it was written. A real outage of over ten minutes would also raise one for each dose.
- FHIR builds a map for every element. Writing the JSON directly would probably save much of its time, and be much harder to read.
- The server's peak memory over the whole large run was 666 MiB, and 713 MiB before. `missing --json` with 853,159 gaps
  takes it to about the same.
