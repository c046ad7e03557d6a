# N393, N394. Returns and paperwork are still told apart wrongly

**Found by** an independent tester (a model), who tried the fixes of N390 and N392. **Open.** Both are wrong answers.

**N393: a patient who has come back is on no board, with no alert.**

| The records | Cause | Tried |
| --- | --- | --- |
| The old discharge is typed again between a tag's merge and its triage | `signsOfReturn` starts afresh at each discharge, whatever its time | Nothing |
| A tag's first record is dated before the old discharge, and its next is of today | Only the first is weighed. This came with N390's fix. | Weighing them all mended the chart, but the boards read no other readings, so the two disagreed. |
| The discharge is forgotten and has no time, and the return is a move that is dated an hour back | `returnAmong` takes only a registration that admits | Nothing |
| The first stay had no registration, and its discharge is typed again after the return | `holdBackDischarges` asks for a registration | Nothing |

**N394: a patient who has left is on a board again.** A slip from the last stay is merged and then a triage is typed, where the discharge has no time or the slip's reading is struck; that raises no alert.
Or a move from paper is typed with no time, and the discharge again with its true one; that raises `place`, and came with N392's fix. A discharge with no time settles it.

**The cause behind both.** Whether a record is of a new stay is inferred from times that staff may leave out. Each rule that was added for one order of typing has been wrong for another.
A registration that admits is the one sign that is not inferred.

**Tests.** `TestNoReturnIsLostToTheLastStaysDischarge` and `TestPaperworkBringsNobodyBack` are expected to fail.
