# Reads in bounded memory

## The problem

At six weeks the board, CSV, FHIR and `missing` each passed a server's 1 GiB. Lanes had bounded how many requests run, and not what one of them keeps.
Any reader of a very long chart could do the same: the board's fold, a phone's request, the list of charts in use, the directory, and `in_care`.

All figures are single runs on 32 shared cores at a load of 50 to 150, where one binary's CPU time varies by a tenth or more. The history is the drill's `six-weeks`
on seed 77. [The manual](bounded-reads.md#exports-gaps-and-long-charts-measured) has today's figures and the method.

| | Before | After |
| --- | --- | --- |
| The first board | 4,325 MiB; 108 s of CPU; 671 MB | 448 MiB; 84 s; 120 MB |
| `missing --json`, 15.7 million holes | 1,193 MiB; 53 s of CPU; nothing for 27 s | 384 MiB; 22 s; starts at 4.7 s |
| One part of 2,000,000 holes | 2,036 MiB | 653 MiB |
| `missing`, as text | 53 s of CPU | 4.2 s |
| Six exports and nine lists at once, at three days | 1,024 MiB | 362 MiB |
| CSV; FHIR at three days: first output | 4.7 s; 14.5 s | 1.1 s; 1.4 s |
| The same: CPU | 17 s; 51 s | 14 s; 35 s |
| Three `?last=10` on a patient's 500,000 readings | 866 MiB; 3.4 s of CPU | 128 MiB; 1.9 s |
| That whole chart | 819 MiB | 107 MiB |
| 40 phones open a chart of photos, in a test | 142 MB | under 70 MiB |

Before is 0.4.0, but for the three rows of `missing`, which had the new folds and the old listing. On 1.2 million events the CSV and the blood list are the same as 0.4.0's, FHIR has the same
lines by a sum of their checksums, and the board differs only in the alerts that it counts and does not list. The list of gaps is the same at 15.7 million holes, first answer and first part.

## One chart

| Option | Verdict |
| --- | --- |
| Read long charts whole, one at a time | Exact, but 500,000 readings take 250 MB at every refresh of the board, and five million take the server. The deciding code also has no way to wait for room. |
| Refuse them | A patient would vanish from the board. |
| Keep each chart's folded state, and add to it | Not built. A correction, a merge or a late record can change any earlier conclusion. |
| **Read a page at a time, and drop what the state does not rest on** | Chosen. A chart under 8 MiB is still read whole. |

Nearly all of a long chart is vital signs, notes and attachments. Three things in the state rest on those, and each needed its own care.

- **Whose clock was wrong** can rest on any entry. It is settled as entries go by, before they are dropped.
- **The latest of each sign** can be struck later, so 64 of each are kept.
- **Their order of care** is not transitive. A reading with a slow clock stays in its place only because its author saw the one before it. We missed that, and the comparison with the whole fold
  failed on one seed in 88. With those supports kept, 3,000 seeds agree. That is evidence, and no proof.

A whole timeline is read twice: once for the state, and again as it is sent. That needs one chain with nothing lent or held back, so a huge chart that is merged or has holes is still read whole, or refused.

## Exports

They had surveyed the whole history first, since a later record can strike an earlier. Now a chart is folded when the export first meets it, and forgotten when room runs out.
That reads the history twice as before, but in step with the output. FHIR's patients therefore come before their first events, and not all at the top.

## The board

Memory was alerts: 1.5 million beyond ten of a kind. Rows are now kept as compressed JSON, and nothing is kept of a patient who has left.

**The first board is still slow**, and misses the aim of 2 s by far. A third is reading charts, a third is the doses of those in care, and a quarter is the collector. Keeping rows on the disk would
help a restart, and not a rebuild, so it was not built.

## Each change to speed, by itself

| Change | Gain |
| --- | --- |
| Count holes chart by chart, as sheets lie, and skip `in_care` for the text | 53 s of CPU to 4.4 |
| Keep a sheet open for 250 ms, and thin short chains page by page | `missing --json` 33 s to 22; the first board 98 s to 82 |
| Parse a body once for its line | CSV 16.5 s to 14.2; FHIR 37.8 s to 35.3; two runs each, side by side |
| Word only the alerts that are listed | A profile gave that an eighth of the board's folds. The totals show nothing: 84 s before, and 85 and 94 after, at a higher load. |
| Search a body for a name before parsing it | None on the board, so we took it out |

## The collector

With 339 MB live, an export reached 907 MiB: the collector's usual slack, and all that is allocated while it marks. [We had dismissed a memory limit](request-limits.md) because the memory was live; now it was not.
A limit for the whole process would slow a larger site's rebuild, so one is set only during bulk reads, and stays a quarter above what is live. Every run since has stopped at 655 MiB or less.

## Found on the way

- The server kept its last 200 lists of charts in use. Here a list has 62,314 lines, so by arithmetic ten minutes of one open app would have taken 1.3 GB. They are now bounded by their lines.
- A board that was given up after its minute went on folding, and answered 503 after 113 s.
- One phone's handover is linear in memory, and not quite in CPU: a write costs twice as much at a million as at 50,000. At a million, a third of a profile is the store compacting a folder that is over its budget. We left that.

## Exports, gaps and long charts, measured

These were measured on release 0.6.0 or before, once each, at a load of 50 to 150 on 32 cores. Go by CPU time and memory: elapsed times are up to twice those of a quiet machine.
Memory is the server's peak resident size. The six weeks' CSV and FHIR were timed before a change that took 14% and 7% off those of three days.

| Read | Three days: CPU, s | MiB | Six weeks: CPU, s | MiB | First output at six weeks, s | Size |
| --- | --- | --- | --- | --- | --- | --- |
| `status`; `missing` with no gaps | under 0.1 | 46 | 0.1 | 244 | under 0.1 | |
| `export` | 2.0 | 156 | 31 | 654 | 0.04 | 7.0 GB |
| `export --format csv` | 14 | 135 | 241 | 651 | 1.3 | 8.1 GB |
| `export --format fhir` | 35 | 218 | 746 | 655 | 1.0 | 40 GB |
| Six exports and nine lists at once, for 30 s; two exports are refused | 34 | 362 | 56 | 652 | 5.1 at most | |
| `verify`, in its own process | | | 82 | 106 | At its end, after 44 | |

| With 15.7 million entries missing | CPU, s | MiB | First output, s |
| --- | --- | --- | --- |
| `missing` | 4.2 | 280 | 6.7 |
| `missing --json`, which reads every patient for `in_care` | 22 | 384 | 4.7 |
| `gaps?limit=10` | 3.4 | 372 | 3.6 |
| The console's full list, `GET missing` | 24 | 383 | 11 |

| A patient with 500,000 readings | Elapsed | CPU, s | MiB |
| --- | --- | --- | --- |
| Three `?last=10` at once | 1.2 s | 1.9 | 128 |
| The whole chart, 117 MB | 2.7 s | 2.2 | 107 |
| Another's chart of 2,000, alone | 17 ms; 43 at p99 | | |
| The same, while the long one is read without pause | 27 ms; 92 at p99 | | |

| Writes that one `phone run` takes with no server, and then hands over | 52,000 | 127,000 | 252,000 | 502,000 | 1,002,000 |
| --- | --- | --- | --- | --- | --- |
| The phone's CPU, µs a write | 35 | 39 | 43 | 59 | 68 |
| The phone's peak memory, KiB a write | 2.1 | 1.7 | 1.7 | 1.8 | 1.9 |
| The server's CPU, µs a write | 15 | 14 | 14 | 16 | 14 |

Six weeks has 49,422 patients.

| Read | Elapsed, s | CPU, s | Longest wait for progress or a part, s |
| --- | --- | --- | --- |
| `export --format patients`, 12 MB | 11 | 27 | 0.1 for the first rows |
| [A question](../docs/reference/api.md#questions-across-patients): one donation | 0.3 | 0.4 | |
| One drug in one hour | 5.2 | 15 | 1.3 |
| One drug for all time, until the console has its 2,000 | 0.6 | 1.7 | |
| A carer with no records, for all time | 43 | 112 | 1.3 |
| A list of 5,000 new patients, understood | 0.4 | 0.3 | |

```sh
lifeboat drill bench/scenarios/six-weeks.json --seed 77 --site sites    # stop it once it has prepared the site
bench/reads.py ./lifeboat site sites/site-*/servers/A --url https://127.77.0.1:7443
bench/reads.py ./lifeboat across sites/site-*/servers/A --url https://127.77.0.1:7443
bench/reads.py ./lifeboat long 500000
```

The script uses the real commands and HTTPS, on a server with two workers. The drill's folders have no phone awake, so their reads are `?partial`.
Three days is a site of 1.2 million events. The folder with gaps is that of six weeks, with all but its last 40 runs cut down to their indexes and essential bodies.
