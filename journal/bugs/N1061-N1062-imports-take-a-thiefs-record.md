# N1061 and N1062: two more ways to import a thief's record

**Found by** an independent tester (a model). **Open.** Both are other routes to N1012, and 0.7.0 has them too. A false death takes the patient off the board, with no flag.

| Id | Route | Cause | Test, expected to fail |
| --- | --- | --- | --- |
| N1061 | The stolen machine is a standby or spare that the site never saw lead. | `Roster.Suspect` does nothing while no position is void, and a file does not say which servers it knows to be revoked. | `TestWhatARevokedStandbyStampedUnseenIsHeldWhenAFileBringsIt` |
| N1062 | The file that had not heard is imported first. | `flagVoid` flags only the ids that the later file names. | `TestWhatALaterFileShowsToBeVoidAndDoesNotNameIsFlagged` |
