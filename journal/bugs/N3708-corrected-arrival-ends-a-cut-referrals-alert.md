# N3708. Correcting the arrival ended a cut referral's alert

**Found by** an independent tester (a model), who killed `admit` after 128 of 1,200 records, and then corrected a misspelt name by striking the arrival and typing it again.

**It showed** as a chart with no allergy that lost `cut_referral` and `partial`, and said "Nothing is missing".

**Cause.** The fix to S1 counted only a registration that stood on the chart. Giving the arrival to another patient ended the alert too.

**Fix.** The registration counts though it is struck. If it has been given away, the chart that keeps the file's other records has the alert as well. Only a cover ends it.

**Test.** `TestAmendingTheArrivalOfACutFileDoesNotEndItsCaution`.

**Cost.** Striking all that a cut file brought does not end the alert. Taking the file in again does, once the two charts are merged if it was taken in apart.
