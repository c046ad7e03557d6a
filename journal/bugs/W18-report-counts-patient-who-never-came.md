# W18: report counts patient who never came

- **Found by:** an independent tester (a model).
- **How it showed:** The report counted the outcome of a referred patient who never came.
- **Cause:** Only the arrival waited for a registration here.
- **Fix:** The outcome and the bed do too. The stay is listed as not counted. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAReferredPatientCountsOnlyOnceRegisteredHere`, which fails on 0.7.0.
- **Cost:** None known.
