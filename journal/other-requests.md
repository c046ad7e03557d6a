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

## A second pass

The same method, on a site from seed 9101 with 102,000 more events from seed 9102, and with every API read added.
"Before" is `5419887` and "after" is `844d7e1`. The first pair of runs was back to back at a load average of 10 to 27.
The second was side by side, each server pinned to two cores, while other work took the load past 300. Times are medians.

| Request | n | Small, after | Large: before → after | Pinned: before → after |
| --- | --- | --- | --- | --- |
| `status`; `missing` with no gaps | 5 | 12; 10 ms | 14 → 14; 14 → 13 ms | |
| `invite` and `phone join` | 3 | 34 ms | 31 → 27 ms | |
| A phone's first sync (13 MB when large) | 1 | 0.02 s | 0.25 → 0.23 s | |
| `verify`, server | 1 | 17 ms | 3.5 → 3.1 s | 3.8 → 3.9 s |
| `verify`, phone | 1 | 23 ms | 1.3 → 1.2 s | 1.4 → 1.5 s |
| `export`, JSON Lines | 1 | 14 ms | 0.67 → 0.62 s | 1.5 → 1.4 s |
| `export`, CSV | 1 | 19 ms | 2.8 → 2.8 s | 4.8 → 4.7 s |
| `export`, FHIR | 1 | 41 ms | 12.7 → 10.9 s | 23 → 19 s |
| API `status`, `gaps`, `exposure`, `session`, `addresses`, invitations, metrics, health | 10 | under 4 ms | under 4 ms | |
| First board, asked for at once | 1 | 19 ms | 1.7 → 1.4 s | 2.6 → 2.0 s |
| Later boards ([why](late-alerts.md)) | 10 | 1 ms | 186 → **35 ms** | 247 → **24 ms** |
| Blood list | 10 | 0.4 ms | 29 → 34 ms | |
| Chart of 2,000, with its p99 | 300 | 12 (18) ms | 14 (28) → 13 (20) ms | 19 (44) → 13 (26) ms |
| The same, beside a loop reading 100,000 | 500 | | 17 (37) → 12 (22) ms | 19 (62) → 12 (**39**) ms |
| Chart of 37,600 | 10 | | 302 → 265 ms | 342 → 259 ms |
| Chart of 100,000 | 5 | | 679 → 488 ms | 803 → 619 ms |
| The same, `?last=50` | 5 | | 323 → 212 ms | 385 → 211 ms |
| An outside write to safe, one after another, with the worst | 100 | 205 (225) ms | 160 (322) → 205 (208) ms | 320 (1,578) → 282 (1,427) ms |
| The server's peak memory over the run | | | 1,104 → **430 MiB** | 988 → **430 MiB** |

`missing` with many named gaps was not timed again.

**The drill's slow charts were mostly the drill's.** It does not use the API. It asked the control port for raw entries
as JSON, with each body in base 64 and each id parsed by `Sscanf`. As canonical bytes, the busiest chart takes 88 and 99 ms
where it took 623 and 624 (two runs each, medians of 15). No user gains from that, and the drill's figure still leaves out
the fold and the JSON that an API caller waits for.

**Long charts.** A third of a read was `encoding/json`, which held the whole answer in a growing buffer. The timeline is
now written by hand and sent in pieces, and only lines that are sent are put in words. What is left is flat: reading and
hashing the entries is a quarter, and looking up fields another. I guessed that absent fields were the cost, and searched
for the name before parsing. It gained nothing (330 and 354 ms of CPU against 325 and 330), and is gone. Keeping finished
answers was not built: the charts that are long are the ones that keep changing.

`BenchmarkReads` with `-cpu 2` shows no gain at p99 beside the long chart: 55 ms before and 79 after. I blamed the test's
recorder, which keeps all 50 MB of each answer. Without it, three runs gave 63 to 64 ms before and 60 to 67 after, though
the mean fell from 13 to 10 ms. That benchmark has two threads where the real server runs four, and a phone shares its
heap. I have not shown which of those explains the difference from the table.

**FHIR.** Maps were the cost, as guessed before, but slices of members read no worse. With them, and with fixed codes encoded
once, CPU fell from 46 to 28 s, while the file grew from 1.9 to 2.9 GB: R4 requires one `Observation` for each vital sign.
Encoding a page at a time then took the server to 575 MB. Pieces of 1,024 entries halve that, for about 14% more CPU.

Reading the mapping against R4 found what the validator could not, as the output was well formed: the vital signs
profiles were not followed, a dose of "20 000 units" had the quantity 20, and a year of birth was dropped.

**Outside writes** wait for the next batch of copies, which go 200 ms apart. Looking at doubling intervals answered after
160 or 320 ms; looking every 20 ms answers after 205. The median is worse and the worst better, and the rate is the batch's.

## A third pass

The worst waits beside a long chart were one copy. A chart's list was sized for entries of 160 bytes; these are smaller, so it
grew when nearly full. That copies 20 MB of pointers, which we take to hold up the collector's pause and so every other read; we
did not trace it. The list is now sized by the entries read so far. Old and new ran in turn on two pinned cores, at load
averages of 12 to 40.

| A chart of 2,000 beside one of 100,000 | Before | After |
| --- | --- | --- |
| The real server over TLS, 1,000 reads: p99 | 35, 41, 36, 40 ms | 35, 33, 31, 28 ms |
| The same: worst | 120, 174, 162, 142 ms | 48, 55, 52, 39 ms |
| `BenchmarkReads`, unchanged: p99 | 117, 57, 54 ms | 64, 48, 40 ms |

The long chart itself is hardly quicker: medians of 473 to 604 ms before, and 413 to 569 after. Three tenths of its CPU is looking up
fields, which a parser of our own would cut, and we kept the library.

**FHIR** had three faults of meaning, which no validator sees. An order for once stayed `active` after its dose, an addendum was
a second `Procedure`, and a merged duplicate was a second stay.

## Still slow

- FHIR and CSV read the history twice, and put every record in words.
- A write to a chart of 100,000 events makes the next board fold all of it again: 180 ms.
