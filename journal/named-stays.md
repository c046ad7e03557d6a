# Named stays, and To sort

**The problem.** Release 0.6.0 worked out stays from the order of records and their clocks. A return that is only a triage, and a triage that is typed late from
paper, are the same records, so no rule could be right for both. Each fix added a case, and six files of about 1,100 lines still left a red patient on no board
([N393](bugs/N393-N394-returns-beside-a-mended-discharge.md)).

**The decision.** The app asks, and writes the answer in the record. Where nobody was asked, the fold does not choose. It keeps the patient on a board and lists
the records under To sort. [The rule](../docs/clinical-rules.md#which-stay-a-record-is-in) is in `clinic/stays`.

## What names a stay

| Option | For | Against |
| --- | --- | --- |
| A number for each wristband | Short, and two wards that admit at once agree on it | A merge or a split joins two numberings. A phone without the chart would reuse 1. |
| A random name | Needs no record to exist | Two admissions of one patient never become one stay, and old stays have no name. |
| **The event id of any record in the stay** | Old stays have one already, and merges need nothing | 24 characters. If that record is struck or absent, the name is ignored. |

Only the third was built. Its cost was measured by adding it to the drill's workload, in bytes of bodies for each event:

| | No names | Only on arrivals and discharges | On all but vitals, notes and doses | On every record |
| --- | --- | --- | --- | --- |
| A page of 8,192 | 18.6 | 18.7 | 19.1 | 19.8 |
| A run of 400 | 34.8 | 34.8 | 35.9 | 41.0 |

The app names every record, since a dose in the wrong stay does the most harm, and one rule is easier to explain. So an app's history is about 1.2 bytes an event larger.
The drill's own workload names no stays, and its figures do not show that.

## Other choices

- **A name is not always believed.** A phone that had not heard of the discharge names the old stay for a patient who is back. So care that is dated after a discharge stays in
  the named stay only if its author knew of the discharge.
- **"New arrival" writes a registration first.** Letting any record say `"stay":"new"` was simpler, but vital signs are neither fetched first nor kept, and the stay would vanish with them.
- **A move after a discharge still begins a stay,** as 0.6.0's manual said, and is under To sort too. Other care leaves `discharged` as it was.
- **Acknowledging `stay` accepts the chart as it reads.** Otherwise every patient whom staff had dismissed under 0.6.0 would be back on a board.
- **A discharge that is dated ahead is a plan.** Ending the stay when that time comes would need a clock in the fold, so a stored summary could go stale, and transport is often late.
- **No fold reads only some kinds of a patient's records,** but for finding what is struck or merged. Boards and lists skipped doses and vital signs, and needed a second reading to agree with the chart.
  Now all start from one outline.

## Wrong guesses

- To sort first listed every doubtful record. Phones drop old vital signs, so they listed other records than the server. Vital signs are now listed only if there is nothing else, and any filing covers them.
- A record whose body was missing first counted as care. Staff could then have filed as paperwork an arrival that they could not read. A missing move also seemed to dispute a discharge.
- Care on any merged wristband, before a discharge with no time, first went under To sort. That brought back every patient with one mistyped record. It now does only after six quiet hours.
- The first version still weighed which story was likelier where dates and typing disagreed, and trusted a clock by how near it was to its stamp. So a chart could change once it was stamped.
  One pass now gives each discharge the arrivals that surely precede it, and leaves the rest open and under To sort. In 2,000 drawn stories that marked only a few more answers.
- Reading every record of those who had left doubled the processor time of a cold board, from about 1 s to 2 s for 1,000 patients of 300 records, 900 of them discharged.
  Lists now drop the routine care before a discharge, and read the chart again unless the patient has plainly left. That takes 0.5 to 1.4 s, against 0.7 to 2.1 s for 0.6.0, on a loaded machine.
- We expected much less code. `clinic/stays` is only a little smaller than what it replaced, with place, triage and death. Records that name no stay can be typed in any order, and finding the doubt takes most of what guessing did.

## Long charts

A chain is thinned before its corrections are read. A long family with any correction or split is now read a second time, keeping what those name, in place of separate accounts for readings, counts and withdrawn charts.
Dropping the thinning altogether was rejected: a monitor's half a million readings would not fit in the memory of one request.

## Checks that changed

The tests of forgotten discharges, overruled returns, unregistered wristbands and mended stays asserted each guess, and went with it. `TestTheRuleOfStays` has a table in their place.
`TestCareAfterEveryDischargeIsNeverLost` and `TestOneFilingSettlesWhatIsToSort` try all 24,506 stories that a vocabulary of twelve writes gives.
