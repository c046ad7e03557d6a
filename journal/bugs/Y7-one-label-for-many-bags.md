# Y7. One label on many bags kills the app

**Found by** an independent tester (a model). 600 transfusions under the label `WBB` took the inbox past 1 GiB.

**Cause.** Each patient's hazard named every transfusion, in its text and in its id.

**Fix.** It names the first eight, and counts the patients. The first are taken, and not the last, so that each new bag does not reopen everyone's decision.

**Test.** `TestTheHazardOfOneLabelOnManyBagsIsShort`.

**Cost.** A stored decision about a label with over eight transfusions must be made once more.
