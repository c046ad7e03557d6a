# Reads in bounded memory

## The problem

At six weeks the board, CSV, FHIR and `missing` each passed a server's 1 GiB. Lanes had bounded how many requests run, and not what one of them keeps.
Any reader of a very long chart could do the same: the board's fold, a phone's request, the list of charts in use, the directory, and `in_care`.

All figures are single runs on 32 shared cores at a load of 50 to 150, where one binary's CPU time varies by a tenth or more. The history is the drill's `six-weeks`
on seed 77. [The manual](../docs/reads.md) has today's figures and the method.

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
