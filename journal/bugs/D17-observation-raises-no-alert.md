# D17: the inbox lacked an alert that vital signs had raised

- **Found by:** an independent tester (a model).
- **How it showed:** "Nothing to check", while the server had an `unsorted` alert.
- **Cause:** An observation refolded a line only if the line had such an alert already. That settled alerts, and never raised one. The same hid a pulse after a death, and two servers' vitals in no known order.
- **Fix:** It refolds any line that could gain one: a chart of several chains, a patient who has left, and the first vital signs of a term.
- **Tests:** `TestVitalSignsThatRaiseAnAlertReachTheInbox`, `TestAPulseAfterADeathReachesAnInboxThatHasThePatientAlready`.
- **Cost:** A merged or split patient's line is folded after observations too, at most every 2 s.
