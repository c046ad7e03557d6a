# N370 to N373. Returns on a tag, and after one

**Found by** an independent tester (a model). N305's fix caused N370, and N312's caused N373. No release had either. Each test was seen to fail first.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N370 | A return from paper, after a stay with no registration, was on no board, though triaged red. | A stay's only registration was always its own. Its alert kept nobody on a board. | It is a return if it is dated apart and new care follows. With one of the two, the patient is on the boards until `stay` is acknowledged. | `TestAReturnFromPaperAfterAStayWithNoRegistrationIsOnTheBoards` |
| N371 | Striking a tag's triage discharged a patient who had had doses since the merge. | No dose bore the stay out. | One does, and the brief folds read doses for such a chart. | `TestADoseBearsOutATagsTriageThatIsStruck` |
| N372 | Naming a tag's patient before the merge sent her to her last stay's ward. So did a move that gave only a bed. | An arrival that names no ward kept the old stay's. | It takes the ward that the wristband had by itself. | `TestAMergeLeavesInItsWardAWristbandWhoseArrivalNamesNone` |
| N373 | The last stay's paper readmitted a patient whose slip had been struck. | Care from before the discharge bore the stay out. | It does not, but for a triage and a discharge with no time. | `TestTheLastStaysPaperDoesNotBearOutATagsTriageThatIsStruck` |

**Cost.** Paperwork that looks like a return puts a patient on a board until somebody acknowledges or corrects it.
