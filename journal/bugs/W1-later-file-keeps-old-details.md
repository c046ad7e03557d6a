# W1: later file keeps old details

- **Found by:** an independent tester (a model).
- **How it showed:** A later file changed A+ to O+. The receiver kept A+, with no alert.
- **Cause:** The details had one origin for the whole stay, so a second file seemed to bring nothing.
- **Fix:** Each file is compared with the registrations that its sender had sent or seen. What differs is recorded, and `referral` names what it replaced. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestALaterFileChangesDetailsInPlainSight`, which fails on 0.7.0.
- **Cost:** One alert for each file that changes a detail.
