# W8: green replaces red

- **Found by:** an independent tester (a model).
- **How it showed:** In the app, the sender's green replaced the receiver's red.
- **Cause:** A copy counted as having seen whatever the phone that took it in had.
- **Fix:** A copy lists what its own author had seen, and the fold goes by that alone. Stored copies are read the same way. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestTakingInAFileIsNotDecidingItsTriage`, which fails on 0.7.0.
- **Cost:** A dispute that was hidden on an old chart now shows.
