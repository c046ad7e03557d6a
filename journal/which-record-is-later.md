# Which record is later

## The problem

Forms give a time to the minute, and a record that was marked as done earlier went by that time alone. So a correction that was dated
to the minute of its mistake came before it, and was ignored ([S37](bugs/S37-dated-mend-was-ignored.md)). But a four-hour-old green from paper
must not replace the red that its typist can see.

## The options

| Option | What became of it |
| --- | --- |
| Every record follows what its author saw | Not built. Paper that is typed after an outage would replace every current triage and reading. |
| Raise the typed time to that of the seen record, once, when a chain is read | Not built. Every sort would get the rule for nothing, but vital signs of 15:00 would then follow a discharge of 15:00, and go under To sort. A phone with part of a chart would give other times than the server. |
| Make a mend follow what it saw inside the sort by care | Not built. That sort is by insertion, so a mend with an old date at its end would stop later paper from going back past it. |
| Findings follow within their minute; details follow whatever their date, in a second pass | Built, in `record/inview.go`. |

A finding is true of a moment, and a detail is not. That is the whole difference, and callers say which they have by `Current` or `CurrentDetail`.

## Wrong guesses

- We first took every registration without `admit` for a mend. An existing test has one from paper with a ward and an older complaint, which must only fill blanks. Details never writes a ward, so one with a ward tells of an arrival.
- We first let any whole minute cover its 60 seconds. A monitor that sent 10,000 readings newest first then had its reading of :00 put after that of :21. A whole minute now covers no record whose seconds the same author gave.
- We took an outside system to have seen its earlier writes, as a phone has. It is shown no chart, and may send a backlog newest first ([N3702](bugs/N3702-older-group-replaced-newer.md)).
- A referral's copy seems to have seen all that its importer had. A sender's normal signs on the minute thus cleared a flag from ten seconds later, as an existing test showed. A copy now follows only other copies.
