# One patient one chart, one bag one unit

## The problem

0.3.0 folded each key alone. The ledger is right to keep bytes, but the fold inherited that: `p-002` was a second patient, a
transfusion with no product code was a second bag, and two people registered as P-201 in an outage were one, with the girl's name
and the man's blood group. All three are one question: which records are about the same thing?

## Where to answer it

| Option | Why not, or why |
| --- | --- |
| Normalise keys at the write | Changes the bytes, mends no stored history, and cannot know offline which spelling came first. |
| Normalise in the ledger's index | Chain counts, slices and fingerprints are by exact entity, so every stored format would change. |
| Only raise an alert | The allergy would still be off the banner until someone acted, and somebody must still find the near keys. |
| **An index of kin, given to the fold** | Chosen. The holder of the history says which entities must be read together, and the fold does the rest. Nothing stored changes. |

Joining is the dangerous direction, so it has a guard: the first registration under a new spelling replaces nothing, and raises the
identity alert if it disagrees. Dropping every dash was rejected, since it joins `1-23` with `12-3`.

The API keeps folds until a chain that they read changes. A new spelling is a chain that they did not read, so kin share one version.

## Splitting

Correcting each record and writing it again on a new key loses who gave a dose and when it was written, breaks the ids that doses
use for their orders, and is dozens of writes that can stop half way. A `split` is one record that lists ids, and one correction undoes it.

The list is explicit, not a rule such as "all of phone 2's", because a rule would go on moving records that nobody has looked at. The
price is the write that arrives after the split from a phone that had not heard of it. That is the same doubt as a record written
during a merge that is later undone, so both raise one alert and are sorted on one form.

The ticks are proposed from what each author had seen. In 200 seeded outages of two phones, the proposal put every record right.

"Saw it, so replaces it" was not enough for identity. A nurse who registers a second person on a used wristband has seen the
first, and presses through the warning. Hence `admit`, which says that someone has arrived. It also tells a return from a change of name.

## Merges that discharged

There were two causes. One phone's writes counted as having seen each other even on two charts that were not yet merged. And a
registration made no claim to a place, so a patient who had never been moved had nothing to set against the other chart's discharge.

## Bags

Matching codes by edit distance alone fails both ways. A scan of the group's bar code is far from the real code, and the two halves
of a divided unit differ by one character. What tells them apart is the receipt: a label that nobody received is a bag that somebody did.
Distance only chooses among several. The cost is a false match when a second product is given without being received. It draws a
warning and an alert, and receiving it undoes the match, whereas a missed match sends one bag to two patients in silence.

## A thousand merged keys

Each key's fold read all the others, and wove them in one at a time: cubic. Now a family is read once, woven by halves, and gives every key's
summary. Five records a key, all merged into one, through the API's handler; single runs on a busy 32-core machine:

| Keys | Board | CSV | FHIR |
| --- | --- | --- | --- |
| 100, 0.3.0 | 0.54 s | 0.14 s | 0.59 s |
| 200, 0.3.0 | 4.8 s | 1.4 s | 5.9 s |
| 1,000, now | 0.29 s | 0.03 s | 0.24 s |

## What it cost

Looking for oddly named fields by parsing each body at its first absent field took `BenchmarkPatient/2000` from 4.2–4.7 ms to
7.5–8.3 ms, and from 7,665 allocations to 11,692. Half of the extra allocations were not the parsing, as first guessed, but a constructor that had grown
too big to inline. With a scan of the bytes before each colon, and records built in place, there are 7,692. Later timings ran from
5.7 to 8.7 ms as the machine's load changed, so they do not say how much of the time came back.

Unicode's tables and the new code took the app from 2.65 to 2.72 MB, compressed. With time zones it then passed its limit of
2.90 MB, at 2.92. Six patterns in `clinic` were the app's only use of `regexp`, and matching them by hand gave 2.83 MB.

## Seen only on the screens

- The empty chart of a mistyped wristband said that it had "only part of this chart", under a line saying that there was none.
- A disputed wristband was headed with one of its two wards.
- "Not compatible" came second, below four lines about the product code.
- An expiry needed a time of day, which many labels do not give.
- Two doses whose times were not understood sat on the chart as given just now, and the inbox said "Nothing to check".
