# W16: tourniquet comes back on

- **Found by:** an independent tester (a model).
- **How it showed:** A tourniquet that was taken off elsewhere was still on, and packs were listed twice.
- **Cause:** A task got a new origin at each site, and a closing looked only among copies.
- **Fix:** A task is its original and its kind, in one index of own records and copies. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestATaskDoneElsewhereIsDoneAtHome`, which fails on 0.7.0.
- **Cost:** None known.
