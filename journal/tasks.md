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

## How long the screens take

`web/test/speed/ward.js`, with 1.2 million events, 90 patients and 1,315 tasks on the ward, and the browser slowed 3.6 to 4.9 times. The server and three other phones shared the browser's two cores,
on a machine of 32 whose load was 60 in the first run and 120 in the second. Each cell is the median and the worst, in ms. The target is 200.

| Screen | First run: English | Arabic | Second run: English | Arabic |
| --- | --- | --- | --- | --- |
| To do | 125, 344 | 446, 1,331 | 127, 728 | 170, 485 |
| The summary | 107, 295 | 184, 473 | 193, 401 | 235, 306 |
| Making a referral's file | 93, 216 | 86, 296 | 156, 285 | 145, 1,486 |
| Opening one, which asks the server | 157, 277 | 116, 415 | 192, 293 | 307, 376 |

Only the first row's code changed between the runs: it draws 6 rows at first and not 30, and sorts pointers. The other rows show how much the load matters. No run on a quiet machine has been made.
