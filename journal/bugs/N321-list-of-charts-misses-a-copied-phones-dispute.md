# N321. The list of charts in use missed a dispute between two copies of a phone

**Found by** an independent tester (a model).

**It showed** when a phone moved a patient to ward B, was restored from a backup, and then discharged her. The server's board had her in B, with an alert.
Ward B's app, closed meanwhile, did not have her, and said nothing.

**Cause.** K19's fix told the chart's fold which phones are copied, but not the judge of which charts are in use. The judge took the discharge to have seen the move.
It also lacked the terms that were out of touch, so the same could happen to two writes through the API.

**Fix.** The judge is given both, and the list is made again when either changes.

**Test.** `TestTheListOfChartsHasAPatientWhomTwoCopiesOfAPhoneDispute`. The case of two terms has no test.

**Cost.** None that we could see. A directory snapshot that was made before the copy came to light is not made again.
