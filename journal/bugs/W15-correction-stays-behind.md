# W15: correction stays behind

- **Found by:** an independent tester (a model).
- **How it showed:** A correction of a copy did not reach a third site.
- **Cause:** Only a site's own records were withdrawn.
- **Fix:** Copies are too, unless they were struck only as repeats. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestACorrectionOfACopyTravelsOnAndBackAndCanBeUndone`, which fails on 0.7.0.
- **Cost:** None known.
