# What needs doing now

## The problem

The board is in order of triage. A green patient's antibiotic that was 15 hours late was row 19 of 20. Packs were a number in a surgery note, and a tourniquet was free text, so nothing could flag either, and the summary left out any note but the last five.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does a tourniquet come from? | A record of its own, the essential kind `task` | Searching notes for the word. It would miss four languages, and find "tourniquet removed". |
| What closes packs? | A record that names them | A later operation with no packs. That may be on another wound, and a forgotten pack is the worse error. Charts from earlier releases therefore show old packs and returns until someone presses Done. |
| A task with no time | A default, which the row calls one | Leaving it at the end of the list, where it would never be seen |
| The order | By time, but tourniquets first | Time alone. Observations that are a day late would bury a tourniquet. |
| Observations on the board | Each new set updates one number on the stored line | Folding the chart again. Vital signs are most of what is written, and the board was built not to fold for them. |

The defaults have had no clinician's review. With no server, hubs pass on vital signs only for an open chart, so the list says that a colleague may have taken them.
