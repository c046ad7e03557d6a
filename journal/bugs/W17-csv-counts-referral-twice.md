# W17: csv counts referral twice

- **Found by:** an independent tester (a model).
- **How it showed:** The CSV had both doses of a referral that two phones took in.
- **Cause:** Its fold read neither covers nor copies.
- **Fix:** It reads both. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAReferralThatTwoPhonesTookInIsStruckOnce`, which fails on 0.7.0.
- **Cost:** The export searches each body for one word.
