# N4594. With no server, a board keeps a patient whom the chart shows to have left

**Found by** the soak of ward stories, in seed 9718384. **Open.** No fix was tried.

**How it showed.** Two groups of phones were apart. One triaged a patient on a mistyped wristband, and merged that. The other took vital signs and discharged the patient. Hours after the groups had met, the first still had the patient on its board, as discharged and To sort. The chart, once opened, showed a plain discharge with nothing to sort.

The row is marked, so the harm is a needless question.

**Likely cause.** With no server, ordinary vital signs come only for the open chart. Without them, the fold does not show what the discharge follows. That is a guess from the two answers.

**Test.** `TestAPatientWhoLeftDuringAMergeLeavesABoardWithNoServer`, which is expected to fail.
