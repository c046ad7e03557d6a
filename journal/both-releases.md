# What an upgrade changes on the boards

**The problem.** An upgrade must take no patient off a board, and end no open order, unless that is the truth or To sort shows it.
[Folding 0.6.0's random histories with both releases](clinical-truth.md#stored-records-under-both-releases) left differences that nobody had explained.
Those histories have no known truth, so each was judged from its records, by a model.

**Method.** `clinictest.Draw` gives the same story for a seed in both releases. Seeds 0 to 2,999 have 13,168 wristbands. Merged wristbands and spellings share a chart,
so the 11 that left every board, the 114 that left one and the 47 that lost an order were 3, 36 and 11 patients. I read all of them.

| Cause | Left every board | Left one | Lost an order | Verdict |
| --- | --- | --- | --- | --- |
| One wristband's discharge ended care on another, which was merged with it later | 1 | | 8 | Wrong. That care is now under To sort. |
| A phone that had heard of neither a discharge nor the return discharged the patient again | 1 | | 1 | Wrong. It may be the earlier stay's discharge, so it now raises `place`. |
| On a wristband that may be on two people, a later registration replaced an earlier one's ward | | 11 | | Not plainly true. Each ward now keeps the patient until a move. |
| A later registration or move named another ward, and its author knew of the earlier one | | 17 | | True. 0.6.0 often raised `place` here, after a return or a merge. |
| The ward that lost them came from paper, and was dated before the one that has them | | 4 | | True. |
| The ward was one that the patient had left, by a discharge, a move or a death | | 4 | | True. |
| The order's own wristband was discharged after it | | | 2 | True. |
| A discharge whose author had seen a registration was dated six minutes before it | 1 | | | True. Times of discharge are rounded. |

**Fresh seeds.** After the first fixes, seeds 50,000 to 52,999 took four patients off every board and lost orders of four more. I read those eight, and not the 31 who left one board.
They showed one more fault: a phone that was offline could overrule a concurrent move by writing its discharge twice. They also suggested another, which a test confirmed:
a discharge's time was taken as rounded even past an arrival that its author had not seen. Both are fixed. No allergy was lost on any seed.

**Cost.** In 3,000 ward stories, the answers that differ from the truth and are marked rose from 5,032 to 5,069 of 485,000. The wrong answers (one story) and the patients to sort (2 of 321) did not change.

**A wrong guess.** I first let any wristband that the fold had placed outlast another's discharge. A filing places one too, so one press on To sort raised a second question.
Only a registration, a move or a discharge now counts. A wristband with none is still taken for a mistyped number.

The tests are in `clinic/stays/wristbands_test.go`.
