# N921: a held dose was due on a replacement if its phone had been written off before

**Found by** an independent tester (a model), trying to break the fix of N871.

**Cause.** Any write-off ended the mark, even one that was made before the dose turned up.

**Fix.** Only a write-off that follows the listing does. An operator who has written the phone off already makes it again.

**Test.** `TestAReplacementKnowsWhichChartsAwaitedReview`.
