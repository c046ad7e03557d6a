# N393, N394. Returns and paperwork were told apart wrongly

**Found by** an independent tester (a model), who tried the fixes of N390 and N392. [Named stays](../named-stays.md) replaced the rules and tests below. **N393 is fixed. N394 is fixed only for records that name their stay.**
A return is in a new stay or under To sort. Paperwork that names its stay brings nobody back. Paperwork that names none can still put a patient under To sort, where one press takes them off. That is a marked doubt, and so a rule and not a fault.

**The cause behind both.** Whether a record is of a new stay is inferred from times that staff may leave out. Each rule that was added for one order of typing has been wrong for another,
and many true stories give the same records as their opposites.

## N393: a patient who had come back was on no board, with no alert

| The records | Cause | Now |
| --- | --- | --- |
| The old discharge is typed again between a tag's merge and its triage | `signsOfReturn` started afresh at each discharge | In care. A discharge that repeats the last one's time starts nothing. |
| The first stay had no registration, and its discharge is typed again after the return | `holdBackDischarges` asked for a registration | In care, with `place`, as after a stay that had one |
| A tag's first record is dated before the old discharge, and its next is of today | Only the first was weighed, since the boards read no other | On the board, with `stay`. Every fold now reads a chain's records as far as the first with no time, and at most eight. |
| The discharge is forgotten and has no time, and the return is a move that is dated an hour back, and a triage | `returnAmong` takes only a registration that admits | On the board, with `stay` |

The last two, and many like them, are raised by `overruled.go`. It looks only at a patient who is said to have left, and changes no stay, order or count. So it can hide nobody.

**Left in 0.6.0.** A return that is only an arrival, with no triage or order after it: a move with no time before the old discharge is first typed, or one that is dated before a forgotten discharge.
So too a registration in those places, if the last stay had none, though one with no time is raised from six hours after the discharge. These are the very records of common paperwork, so raising them would put
each such patient who has left back on a board. A triage alone, on the chart of a patient who has left, is not raised either.

## N394: a patient who has left is on a board again

A slip from the last stay is merged and then a triage is typed, where the discharge has no time or the slip's reading is struck. That now raises `stay`, where it was silent.
A move from paper with no time, and then the discharge again with its true one, raises `place`. A discharge with no time settles each.

**Left in 0.6.0.** The patient is on the board until then. A real return gives the same records, and the one attempt to take them off hid a red patient (N390).

## Measured

A throwaway program typed stories of one or two stays in 82,878 ways, and folded each as the chart, the boards and another ward's phone do. The three agreed in all. The ways are not weighted by how likely they are.

| | Before | After |
| --- | --- | --- |
| Here, on no board, with no alert | 10,052 | 90 |
| Here, on the board, with an alert | 5,036 | 14,848 |
| Here, on the board, with none | 2,756 | 2,906 |
| Gone, on a board, with no alert | 1,293 | 489 |
| Gone, on a board, with an alert | 3,809 | 5,169 |
| Gone, on no board | 59,932 | 59,376 |

None lost its alert, and nobody who was here left a board. Of the 489, all but 15 are an admitting registration with no time, typed after the discharge, which is meant to readmit.

**Wrong guess.** At first any later triage raised a second stay that was typed from paper. A discharge that is dated after the arrival now accounts for it.

**Cost.** 556 of those ways put a patient who had gone on a board, with an alert, where they had been rightly off. Stored charts of these kinds are back on a board until somebody looks.
A patient who is only raised has no dose due, and the daily report counts no return, until they are registered. Another ward's phone keeps up to seven more old readings of a chart that began from paper.

**Tests.** `TestNoReturnIsLostToTheLastStaysDischarge`, `TestAPatientWhoMayBeBackIsOnABoardUntilSomebodySaysWhich`, `TestPlainPaperworkRaisesNoReturn` and `TestAStayThatRestsOnASlipIsRaised`.
`TestAReturnThatIsOnlyAMoveIsNotLost` and `TestPaperworkBringsNobodyBack` were expected to fail, until stays were named.

**What the alert costs.** A further independent tester (a model) showed four ways in which a patient who has gone is now on a board with `stay`, all right before it:
a discharge dated by its day alone after that day's move; a move and an order, and then a discharge dated half an hour back; a move and a triage from paper after a discharge with no time; and a move and an earlier stay's discharge, both typed late.
The first two are in `TestPaperworkBringsNobodyBack`. Each narrowing that we thought of would hide a real return, and none was built. The alert stays, since a patient who is silently on no board is worse.
