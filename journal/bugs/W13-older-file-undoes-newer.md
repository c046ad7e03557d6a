# W13: older file undoes newer

- **Found by:** an independent tester (a model).
- **How it showed:** An older file put a tourniquet back on, and offered a stopped order.
- **Cause:** Files were never compared, and withdrawals of what had not come were dropped.
- **Fix:** Withdrawals are kept. An older file adds only records that are wholly unknown. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAnOlderFileUndoesNothing`, which fails on 0.7.0.
- **Cost:** A line on the chart for each of the sender's corrections.
