# W2: second referral stays discharged

- **Found by:** an independent tester (a model).
- **How it showed:** A patient who was referred again, red, was on no board.
- **Cause:** Only a new stay at the sender began one at the receiver.
- **Fix:** A file that is new, and its sender's newest, admits a patient who has left. Triage and tasks are restated, and orders are offered again. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestASecondReferralReadmitsAndOffersTheOrdersAgain`, which fails on 0.7.0.
- **Cost:** A file of late paperwork readmits too.
