# W11: misdated vitals revived

- **Found by:** an independent tester (a model).
- **How it showed:** Vital signs with tomorrow's date became the latest.
- **Cause:** The file gave the typed time.
- **Fix:** It gives the time that the sender's chart counts. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestVitalSignsDatedAheadDoNotBecomeTheLatest`, which fails on 0.7.0.
- **Cost:** None known.
