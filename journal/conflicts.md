# Which of two triages a chart shows

## The problem

While there is no server, several phones can triage one patient without hearing of each other. Their outboxes go up
in whatever order the phones reconnect, so a green written at 02:05 can be stamped after a red written at 02:15. A fold
that takes the last triage in history then shows green, and nobody is told.

## Three rules, measured

`TestNoOutageLowersATriageInSilence` draws 10,000 outages. In each, three phones write two to four triages of one
patient over 20 minutes, with categories drawn evenly, and upload in a random order. One phone in ten has a clock that
is wrong by up to an hour. The truth is the triage that was really written last. Every draw is a contested patient, so
the figures compare the rules; they do not say how often a ward would meet this.

| Rule | Shown less urgent than the truth | Shown more urgent | Staff told |
| --- | --- | --- | --- |
| The last stamped | 1,523 | 1,529 | never |
| The latest by its author's clock | 291 | 250 | never |
| Keep each triage that no later author had seen; show the most urgent | **0** | 3,061 | in 6,032, and whenever it is wrong |

The author's clock is right far more often than the rule that was chosen. It lost because its errors are silent, go
both ways, and have no bound: a phone that is a year ahead would win every triage until someone corrected it. The
chosen rule is wrong only towards more care, says so each time, and is put right by one new triage. Red beats black
for the same reason: somebody goes to look.

The same rule decides a patient's place (a discharge that did not know of a move leaves the patient on the board) and
a blood unit's holder.

## Where "had seen" is not enough

- **One phone's own writes.** `Event.Saw` only vouches for the same boot. After a restart, the author's own unstamped
  triage is in no `Seen` set, so it would conflict with itself. The fold takes any earlier write of the same phone as
  seen. The price is that two clones of one phone never conflict with each other.
- **One unit in two patients** is raised whether or not the second author had seen the first, and even from one phone.
  Knowing about it does not make it possible. The other patient's transfusion is not in this patient's chain, so a
  chart also reads the chains of the units that it names.
- **Merged charts.** `Seen` speaks only of an event's own entities. Applied across a merge, it claims that the author
  held a chart that they never opened, and hides the conflict. Across keys, a triage counts as seen only through a
  merge that its successor had seen.
- **Doses** are compared in neighbouring pairs, not by what is left unreplaced: a later dose that knew of both does not
  undo a double dose.
- **A recovered tail is not late by any clock.** It was stamped promptly, by a server that then died. So a dose or an
  allergy is also late if the first drug ordered or given under a later server was written without it.

## Records too old to name

A write names at most 16 stretches of positions, and a phone spends eight on its newest terms. In 0.1.0 nothing else counted
as seen, so after nine restarts no discharge could end a stay. 0.2.0 took anything older than those eight as seen. Running the two side
by side showed the price: one fingerprint gave two clinical states in 75 of 486 comparisons, and in one a red became a yellow with no alert.

The engine stores pages without reading them, so it did not know which old terms a chart's records lie in.

| Rule | A red that its successor never had, 20 terms old | A red and a move that it had, 20 terms old |
| --- | --- | --- |
| Only the newest eight terms (0.1.0) | Disputed | Disputed, whatever is written next |
| Older ones count as seen (0.2.0) | **Replaced in silence** | Replaced |
| A write names the records that it replaces | Disputed | Replaced |

The stories are in `internal/core/server/seen_test.go`, and each rule was run on them. The app folds the chart anyway, so `clinic.Basis` picks the records that still
stand, and the engine spends its other eight stretches on them. No format changed, so released versions understand the new writes. On a chart of 2,000
records it takes 0.3 to 0.4 ms natively, where the whole fold takes 3.7 ms.

| Not built | Why |
| --- | --- |
| Name every term | About 12 bytes a term in every event, without end, and released servers refuse more than 16. |
| A mark for "all of every older term" | An old term can grow, when a late phone brings its tail. That is the very case that goes wrong. |
| A `replaces` list of ids in the body | Exact too, but it costs bytes on every such write, and released versions would ignore it. |

The command-line phone has no chart, and my first version left it with the rule of 0.1.0. That broke a released promise to scripts: their discharges
ended no long stay. It now searches the indexes of its old terms for the kinds that replace each other, once in a boot, at the first such write. An index decodes in 0.75 µs an entry
(`BenchmarkDecodeIndex`), so that write waits about half a second for 600,000 old entries. The app does not search: it is slower, and it shows charts whose pages it has pruned.

A stored write that relied on the rule of 0.2.0 does not say whether its author had the old record. So its alert comes back, and one more write ends it.

Reading the fold for this found two more silent replacements, both across a merge. Whoever held a merge was taken to hold everything before it, though
a late phone can bring an earlier triage. And a phone that kept only one of the two charts vouched for the other. The first rule is gone, and the app's
writes now claim only what is true of every merged key.

## A wrong guess: that every unseen write is worth an alert

The stories all passed, and then the fold was run over a drill's 1.2 million events. It raised a holder conflict on
7,088 of 7,477 blood units. Those that were looked at were one unit's ordinary life (received, handed over, transfused)
written minutes apart by phones that had not yet copied each other. Nobody would read such an inbox. A receipt now makes
no claim on where a unit is, and nor does a handover that a transfusion followed. That left 2,252.

The same history has a place alert on 1,054 of the 1,483 patients on the board. Those that were looked at were
discharges written without an earlier move, which keep the patient on the board. The drill's phones write without
opening the chart, so it is a worst case. But `move` is not an essential kind, so a phone that holds only a page's
essentials cannot say that it saw one. Making it essential should remove many of these; that has not been tried.

## Corrections

A correction can come before its target, and can itself be corrected, so a fold in order cannot apply it. Corrections
are resolved first, as a graph, from the ones that nothing corrects. A ring of them strikes nothing.

## Reading bodies

Bodies are read field by field with gjson, not decoded into structs, because one field has many shapes: `ward` is a
number or text, and `name` is text or FHIR's list of objects. On the Synthea events that gives a name for 79 of 79
patients, a substance for 55 of 55 allergies and a drug for 565 of 565 orders. A whole chart, with every line put in
words, folded in 6.6 ms for 2,000 events and 318 ms for 100,000 (`BenchmarkPatient`, one core of a shared AMD EPYC).
