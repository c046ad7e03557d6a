# W12: dose with rate

- **Found by:** an independent tester (a model).
- **How it showed:** A scheduled dose that gave its rate was not counted.
- **Cause:** Any rate was taken for an infusion's.
- **Fix:** Doses travel with their rates. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAWithheldDoseAndOneWithARateTravel`, which fails on 0.7.0.
- **Cost:** None known.
