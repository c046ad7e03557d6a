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
Our versions failed 18 of 1,000, then 5 of 3,000, 7 of 2,500, 1 of 8,000 and 3 of 16,000. Most of the later ones had two sites with their own orders of one drug, since a site takes another's dose for that of an order which it typed again.

It draws no wrong clocks, unfiled doses, blood, or two wards at once. Those have written cases. It compares times only when both sites have the same doses.
