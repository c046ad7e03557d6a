# N1032: referral after a split

- **Found by:** an independent tester (a model).
- **How it showed:** A referred patient was split off to a new wristband, and got a second chart without her allergy.
- **Cause:** The receiver never read her old wristband.
- **Fix:** A file names each wristband that her registration has been on. Naming only the first missed a second split. [The design](../whose-chart-a-referral-is.md) has what else was tried, and the cost.
- **Test:** `TestAPatientWhomTheSenderHasSplitOffKeepsTheirChart`, and `TestDrawnCrowdsKeepEachPersonOnTheirOwnChart`.
