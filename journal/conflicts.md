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
