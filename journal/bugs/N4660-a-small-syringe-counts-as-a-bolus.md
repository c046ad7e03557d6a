# N4660. A smaller syringe with no rate counts as a bolus (open)

**Found by** an independent tester (a model), in the check after the last fix. It came with the fix of N4643.

**It shows** once a syringe of 50 mg has run out, and one of 20 mg is recorded with no rate. Its form gives a false danger of the daily maximum. With the rate it gives none.

**Cause.** `tooSmallForABag` compares the amount with the last bag's, even if that is empty.

**Not fixed.** No fix was tried, so that the release is the program that was checked. The fix of N4643 stays, since without it a bolus stopped the infusion from counting at all.

**Test.** `TestASmallSyringeAfterAnEmptyOneIsNoBolus` is expected to fail.
