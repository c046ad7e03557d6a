# W6: withheld dose due on arrival

- **Found by:** an independent tester (a model).
- **How it showed:** Gentamicin that had just been withheld was due at once.
- **Cause:** Only given doses travelled as doses.
- **Fix:** Withheld ones do too, and the offer gives the reason. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAWithheldDoseAndOneWithARateTravel`, which fails on 0.7.0.
- **Cost:** None known.
