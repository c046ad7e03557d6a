# What is current, when care is typed up late

## The problem

An outage is followed by typing up paper. The fold of 0.3.0 took "its author had seen it" to mean "it replaces it", and a clerk
has seen everything. So a green from four hours ago replaced a red from now, with no alert, and the last vitals typed were the
latest. The same fold trusted the order of terms, which a frozen server that wakes can turn round.

## Rules weighed

These were weighed on the stories that are now `TestTriageByTimeOfCare`. Only the last was built.

| Rule | Fails when |
| --- | --- |
| The last written by someone who saw the rest (0.3.0) | Anything is typed up late. |
| The latest time of care | One phone is a year ahead: it wins for a year. [Measured before](conflicts.md): wrong in silence in 541 of 10,000 outages. |
| A record with `at` never replaces anything | The paper is later than the chart, which after an outage is the usual case. |
| **Written at the time: replaces what it saw. Marked as earlier: takes its place by time.** | Two are at the same time, or close and unknown to each other. Those are disputes. |

The two halves are applied one after the other. As a single relation they can form a ring (A saw B, B's fast clock is after
paper C, and C is after A), and then nothing would be current.

`at` within a minute of the writing, or in the future, does not mark a record as earlier. Outside systems that send `at` with
every write then behave as they did, and a mistyped year outranks nothing.

## The property

`TestTheOrderOfTypingNeverChangesWhatIsCurrent` draws 500 shifts of 2 to 13 acts. It types each once as it happened, and six times
with a random part held back on paper and typed in a random order, between the live writes and after them. Triage, place, vitals, the next dose,
the unit's custody and the alerts must all be equal. The fold of 0.3.0 fails 383 of the 500, with the vitals left out.

It failed my first version at once. I had kept the marked and the unmarked records in two lists and joined them, but the fold takes a phone to have
seen all its own *earlier* writes without checking which is earlier. Out of history order, a phone's live triage had "seen" the paper
that it typed afterwards. Every hand-written story had passed, because each used a second phone for the paper.

## Overlapping terms

A record in a lower term may have seen one in a higher term, so seeing is checked both ways. If neither saw the other, times settle it.
Outside systems are all one author, and used to count as having seen their own earlier writes by position; that no longer holds where both the
writing and the stamp contradict the order of the terms. Two servers' clocks are weak evidence, so that case also raises an alert.

## Wrong clocks in stored records

A slow clock looks just like a write that waited a year for a server. What gives it away is that it is dated before something that its author
had seen, whose own date the server agreed with. The agreement matters: after an import every stamp is the time of the import, and
without it one fast phone would have made all later records look slow. With no such evidence on the chart, a write that took over a day
to arrive and a marked record that falls in that gap are a dispute.

The check is a stream with two remembered entries to a chart, so the exports run the same code over the whole history.

## Doses that name no order

The app could have filled in the order. That would have left the API, scripts and stored charts wrong, so the fold counts the dose against
the open order of that drug which fits best. It is strict where a mistake hides a dose: a different amount does not complete a one-off
order, and potassium chloride is not sodium chloride. It is loose where a mistake costs one more tap: warnings match parts of words.

`5.000` is 5 in one country and 5000 in the next, and a team has both. A number field refuses it, an amount draws a warning, and FHIR gets no quantity.

## What it costs

One run each of `BenchmarkPatient` and `BenchmarkExport`, on 2 threads of a busy AMD EPYC, so rough. The later figures include the new rules for keys and merges.

| | 0.3.0 | Now |
| --- | --- | --- |
| A chart of 2,000 records; of 100,000 | 3.7 ms; 200 ms | 5.0 ms; 251 ms |
| CSV, events a second | 458,000 | 248,000 |
| FHIR, events a second | 105,000 | 74,000 |
| JSON Lines, which none of this touches | 2,950,000 | 1,910,000 to 2,380,000 |

Matching each key against what a spreadsheet would convert was 18% of the CSV's profile, until keys such as `P-104` skipped it.
