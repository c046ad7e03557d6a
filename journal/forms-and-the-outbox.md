# Forms for ever, and an outbox on disk

## Forms

**The problem.** A phone remembered its last 512 safe forms, so feeding `phone run` a long file again recorded doses twice. It also kept four-byte marks of
them in its store's manifest, so that a start with an unreadable file knew which forms to refuse. Neither could grow: a form was charged 200 bytes of the budget, and the manifest is written at every sync.

| Option | Verdict |
| --- | --- |
| Put the form's hash in the event, and have the server drop repeats | Not built. With no server the repeat has its own id, is shown on the chart and is copied to peers. A blank server stamps it before it has the first. Every reader, the fingerprints and the outside checker would have to treat two ids as one event. And eight bytes that do not compress add over a third to a 21-byte event. |
| Derive the event's id from the form, as the API does | Not built. An author's order, and the ranges that phones copy to each other, rest on consecutive counters. |
| A filter of fixed size | Not built. As it fills, it takes new doses for old ones. |
| Keep every form on the phone, compactly | Chosen. The answer is exact and immediate, with or without a server. |

A form is ten bytes of hash, with its id and position XORed against the one before, in blocks of six. The store keeps a second copy of each block: in the manifest while it is new, and then in a file that only grows.
So no one file hides a form, and the marks are gone. A safe form whose record is in an unreadable file now gives its first id, where it used to be refused.

**Cost.** About 48 bytes a form for both copies, so 7,000 forms fit a budget of 400 kB. Exact memory cannot be bounded. The list is charged to the budget up to a quarter of it, and passes the budget after that,
since the alternative is to drop shares. By default that is after 330,000 forms, where a phone's part of a 67-million-event mission among 1,000 is 67,000. The app draws each token on the screen, so it stores none.

**Two traps.** The manifest lists each key that has been replaced, and every block is replaced as it fills, so that list would have grown in place of the marks. And compaction stores a value again, which would have
appended it to the second file again. `TestSpilledValuesStayOutOfTheManifestAndAreNotSpilledAgain` holds both.

## The outbox

**The problem.** Every write that was not safe was in memory, whole. And a receipt stored its write again, so a backlog that passed the budget spent its upload compacting.

The phone now keeps a small summary of each write, and the newest 2 MB of events. It reads the others as it sends them. A receipt is one record of ranges.

| One run each, of `phone run` | 0.6.0 | Now |
| --- | --- | --- |
| Peak memory after a restart with 1,000 photos waiting | 455 MiB | 56 MiB |
| The same, with 200,000 small writes | 314 MiB | 192 MiB |
| 7,000 writes go up from a budget of 250 kB, with 10 ms added to each sync: until they are safe | 55 s | 13 s |
| The longest wait for `local` meanwhile | 53 s | 4.5 s |

Memory still grows with the number of writes, since both the outbox and the store index each one. I did not profile the 4.5 s. That budget has segments of 4 KB, and each takes several syncs.

**What it costs.** A record that is damaged while the phone runs used to be sent from memory. Now it is lost unless it is among the newest, as it would have been at a restart, and the phone logs that.
One that only fails to read is set aside so that it holds up no other. The site lists it under `except`, and it is tried again each second.

**What the simulator found**, in 6 of 1,500 schedules. I had the phone hang up when such a write came back, so as to declare it afresh, and that broke the rule that a calm site loses no connection.
The write is now just sent like a new one. A failed read with no link also crashed the phone.
