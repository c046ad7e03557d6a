# An order's state travels in the cover

## The problem

A tester found thirteen faults in [the redesigned referrals](referrals-as-states.md). The judge had drawn no orders and no vital signs. Most had one of three causes:

- A continued order was a new one. It had none of its course's doses, timing, doubt or endings.
- Files were ordered only within one sender.
- A fact that was held counted as present, though a new stay could not see it.

## The design

A copy is written once, and a cover for every file. So whatever can change after a record has travelled is in the cover: each offer's last dose, the doses that it waited after, its doubt, and the undecided hazards of blood.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which doses put an order off? | Trusting `order: none`, which 0.7.0 wrote on every dose. A field on each dose, with which 18 of 1,000 stories failed. The sender's next time as the order's start, which no correction would undo. | The offer lists them. Any other dose goes by the receiver's own rule. |
| Where is a doubt kept? | On the continued order, which misses one that was continued before or typed again. | The fold reads each sender's newest cover. |
| An offer whose course was stopped somewhere | Always hiding it: a first site may stop its orders just because the patient has left. | It is hidden if a later site stopped it. Otherwise it is offered with the stop beside it. |

## What the judge found

`TestDrawnJourneysCarryOrdersAndVitalSigns` draws 50 steps. It continues offers, and compares each with the sender's order. The code from before these fixes fails 110 of its first 150 stories.
Our versions failed 18 of 1,000, then 5 of 3,000, 7 of 2,500, 1 of 8,000, 3 of 16,000 and 1 of 30,000. The last passed 15,000 fresh ones. Most of the later ones had two sites with their own orders of one drug, since a site takes another's dose for that of an order which it typed again.

It draws no wrong clocks, unfiled doses, blood, or two wards at once. Those have written cases. It compares times only when both sites have the same doses.

## The next dose is confirmed, and stays late

A continued order began when it was continued, so a dose that was three hours late was merely due. An offer now says since when its doses were wanted, and the usual rule gives the rest.
Sending the sender's next time was rejected: the receiver may know of a later dose, and the fold already allows for those.

A first file from a slow clock is the same as one that was long on the road (N716), so **Continue it** asks. It shows the time by folding the chart with the order as a draft, so the form has no rule of its own.
The answer takes the place of the doses that its author had seen, and of no others. Asking once for the whole file, how long ago it was made, was rejected: an escort knows when the last morphine was given, and seldom when a file was made.

The journeys' judge compared due times only from the moment of continuing, which hid the lost lateness. It now compares them exactly.
That showed one more fault, on seed 9203934: an old top-up made a dose that was 18 hours late seem 13. A file now says which doses did not delay an order back to its due time, and not only to the file's.
Seed 9303319 showed that a file still said that a dose delayed an order, though staff had confirmed a time in the knowledge of it. It no longer does.
