# N305 to N314. What the fixes of N239 and N300 to N304 broke or left

**Found by** an independent tester (a model). N239's fix caused N305, and no release had it. Each test was seen to fail first.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N305 | A stay's only registration, typed from paper, readmitted a patient who had gone home. | A move or a tag counted as the stay's first registration. | Only a real one does. If the paper is dated as a return would be, it raises `stay`. | `TestAStaysOnlyRegistrationIsNoReturnHoweverTheStayBegan` |
| N306 | N301's alert went at the next order or dose. | Care after the discharge counted as the last stay's. | Only what was written before it does. | `TestATagsAlertOutlastsLaterCare` |
| N307 | N304 still showed after a server's loss. | Any later position in `seen` passed for the registration. | Only a later one of its term does, or eight later terms. | `TestAnArrivalInAnotherWardIsNotSeenForBeingOfAnEarlierTerm` |
| N308 | Retyping the old discharge ended a same-day return on a tag, with no alert. | It was taken to be from the same paper as the triage. | Not if its author had the merged chart. It raises `place`. | `TestRetypingTheLastDischargeLeavesAReturnOnATagInCare` |
| N309 | N300 still showed if the registering phone lacked the merge. | The tag's arrival was dropped. | It stands once the merge is in the history. | `TestARegistrationThatMissedTheMergeEndsNoOrderOfATagsStay` |
| N310 | A second registration from paper ended the return's orders, with no alert. | The last one was taken for the return. | The first is, unless it is within six hours of the stay's own. Either way it raises `stay`. | `TestASecondRegistrationFromPaperEndsNoOrderOfAReturn` |
| N311 | The `stay` alert of a discharged chart was in no inbox, and the tag left its board. | Only charts in care are on the list. | The patient stays on the boards until it is acknowledged. | `TestAMergeTakesNoTagOffTheBoardsWithoutAWord` |
| N312 | N302 still showed if the right triage had the same When, or only a move had followed. | Only a later triage or order bore the stay out. | A move or other treatment does too, from six hours before. | `TestAMoveOrARetypedTriageBearsOutATagsTriageThatIsStruck` |
| N313 | An older dose, from paper or stamped late, ended `lost`, and the drug was overdue. | N236's fix went by the dose's position. | It must have been given since, or within half an interval of its stamp. An order that is stamped late is weighed likewise. | `TestAnOlderDoseFromPaperDoesNotRuleOutALostOne` |
| N314 | A patient with two tags was discharged by the merge. | Any merge made a tag none. | Only one with a registered wristband does. | `TestATagIsStillOneOnceItIsMergedWithAnother` |

**Cost.** More of these charts raise `stay` or `place`, and some stored ones are back on a board. Folds of where patients are read transfusions and operations too.
