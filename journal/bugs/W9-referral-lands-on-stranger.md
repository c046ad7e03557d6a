# W9: referral lands on stranger

- **Found by:** an independent tester (a model).
- **How it showed:** With no server, or with gaps, a referral went on a stranger's chart.
- **Cause:** A chart that could not be read was taken for an unused wristband.
- **Fix:** A wristband is unused only on evidence. Otherwise the patient gets a suffix, and staff are told why. One that another phone used meanwhile raises `referral`. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAWristbandThatMayBeInAGapIsNotTakenForUnused`, which fails on 0.7.0.
- **Cost:** Some patients need a new wristband though theirs was free.
