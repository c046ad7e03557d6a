# Orders have a shape, and nothing about a dose is guessed

**The problem.** In 0.6.0 an order was a drug, an amount and perhaps an interval. Testers (models) who used it as a nurse would found that an as-needed drug showed as due,
a running infusion left the list with its first dose, and 1000 mg did not complete an order for 1 g. A dose that named no order always went to the best of five
ranks, however poor the fit. With no server, an order that a colleague had given read "Not given yet". Each was a confident answer to something that the records did not say.

## Choices

| Question | Chosen | Instead of, and why not |
| --- | --- | --- |
| How is an amount stored? | As text, which the form requires to have a number and a unit | Two fields. Old records and other systems need the text read anyway, and a range would not fit. |
| When is a course's next dose? | One interval after the last, as before. The slot is the dose's number. | Fixed times from the start. Every stored course would have moved, and a late dose would be followed too soon. |
| A dose that fits two orders | Staff file it, and neither order is called due meanwhile | Ranking. A loading dose and a course of the same amount cannot be told apart. |
| How does an order end with no clock? | The fold completes a course when its next dose would pass the end. The app compares other ends with the time. | A clock in the fold, which would make every stored row go stale. The cost is that an API reader must compare `ends_at`. |
| Where is an outage's doubt applied? | To the finished orders and rows, as they are shown | In the app's fold, which would fold its whole board again each time Wi-Fi dropped. The API folds only its listed rows again, once, when a rebuild ends. |
| Do unheard phones make every order unknown? | No | A site can stay so for days, with nothing due on any board. The chart says that it may lack records, and a double dose is raised. |
| Where is weight? | A vital sign, so it has a time and belongs to a stay | A detail of the patient, which would carry a child's weight into the next year |
| Is passing a maximum a hazard? | It is a warning on the form only | Phones of other wards keep no vital signs, so they would raise different alerts from the server's. |
| A site's drugs | They add to the built-in names | Replacing them: a short table would silently have lost the allergy checks on brands. |

## Against 0.6.0

A throwaway program drew 10,000 charts of 20 records in 0.6.0's fields, and both releases folded them. The charts are crowded on purpose: four drugs, often ordered twice, and a third of the doses naming no order.

| Orders that are open in either release | Count |
| --- | --- |
| Due as before | 15,999 |
| Say "PRN", so are no longer due; or are open again | 3,310; 686 |
| Not known, with an alert: an interval that cannot be read | 1,232 |
| Not known or open again, with a dose that fits no one order | 1,295 |
| Due later; earlier, since a dose is now under another order or none | 88; 37 |
| Closed, each by an equal amount in another unit | 13 |

No allergy went but "NKDA" and "N.K.". These counts are from before the second and third corrections below.

The summary of a chart of 200 such records took 1,187, 890 and 795 µs of processor time, against 1,713, 1,078 and 977 for 0.6.0, run alternately on a heavily loaded machine.
It allocated 225 KB against 219. The tables are now parsed once, and each name's classes are remembered. A whole rebuild was not timed.

## What went wrong

- I raised every pair of equal orders as a duplicate, to be rid of the code that asks what each author had seen. That alerts staff to what they had just been warned of and chosen, so it was undone.
- The comparison showed 22 withheld orders that were open again with no word. A dose that may be theirs now goes to To sort.
- It also showed a new course falling due at once after a dose by the route "other". A route that may be the same now delays it.
- Sodium chloride was a near fit for potassium chloride, since both salts are ignored. Two names that the table lists are now never taken for each other.
- A rate beside an interval was first read as a contradiction. It is how fast each dose of a course runs.
- I expected the package to be no larger than the 1,500 or so lines that it replaced. It is about 2,350. Little of the old code was guessing: most read FHIR, names and losses, which are still needed.
  Shapes, units, filing and maximums are new.
