# One check for every form

**The problem.** A form's warning was a bare sentence. Every one was red, "Record anyway" stored nothing, and each form chose for itself how fresh a chart it read.
So an allergy to eggs stopped every dose, and a doctor's override was asked again of each nurse, while an order made just after a colleague's allergy drew nothing.

The new tests, adapted to 0.8.0's calls, failed there as follows:

| Test | Wrong on 0.8.0 | Mended by |
| --- | --- | --- |
| Nine allergies against eight harmless drugs and fluids, and three more cases | 69 | Foods in the list of allergens, fluids in the formulary, and no match on "chloride" or "vaccine" |
| Ordinary and tenfold doses of 66 drugs and routes | 137 | The formulary |
| Replies such as "not known", as an allergy and in a registration | 58 | Reading a reply by its words |
| Near spellings | 18 | Matching within one or two slips |
| A bed in another ward, or not in the table | 3 of 8 | Folding that ward's patients |

With the fetch alone taken out of the new code, five of six phones missed an allergy, a discard and a wristband that were saved 200 ms before. With it, none did.

## Decisions

**An answer is stored in the record that it is for.** The first plan was a second record, the `acknowledge` that Decide writes. That needs the order's id, so it must follow the order.
Every other phone would show an undecided hazard until it came, and for good if the author's phone died between the two. An acknowledgement is also not among the kinds that a rebuild fetches first, and an order is.
The cost is that a phone of another ward must keep a dose that has a lasting answer, though it drops other old doses.

**A finding has a cause, and an answer holds only for that.** An allergy's cause is its record, so a correction asks again. A maximum's is the limit and the amount.
A dose's running total changes each time, so a total within what the order asks for has the order's total as its cause. Findings such as "early" have no cause, and are never settled.

**A dose's reason covers later doses only by a tick.** With no tick, "given by mistake" would have silenced the allergy for the next nurse. For the same reason there are no ready-made reasons to press.

**The formulary asks, and a site's maximum is a danger.** A model wrote the amounts, so they cannot make anything red. They are thresholds and not ranges: one number for each route is all that catches a slipped zero.
Ten times a small dose can be an ordinary large one, as with 1 mg of morphine, and no threshold can tell those apart. Amounts by weight hold only under 40 kg, so that they never question an adult's standard dose.

**A near spelling finds allergies, and nothing else.** Taking "cefriaxone" for ceftriaxone when counting doses would be a guess that nobody sees. As a match for an allergy its worst result is a warning.

**A site's stored table wins over the formulary.** A name given to two drugs was an error, and a table with an error opens no chart. Each name that the formulary gained could have caused that, so the clash is now refused only when a table is set.
For a like reason the formulary has no drug, such as metamizole, that needs a new word in an old class: a site with its own copy of the classes would have it cleared of every allergy.

## Wrong guesses

- The first test of freshness passed on 0.8.0. Its site had three devices, so each was sent a copy of every write. It takes a phone that is not a keeper.
- French names showed that "chlorure de potassium" and "chlorure de sodium" had been one drug, since a salt at the end of a name is dropped. It is now kept after "de".
- "Chloride" made saline match an allergy to potassium chloride, and a tetanus vaccine would have made its immunoglobulin a repeat. Between two listed drugs such words no longer count.
- A reason made the tests of double presses pass for the wrong cause, since a danger cannot be passed by pressing at all. They now use a question.
