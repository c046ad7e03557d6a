# N1031: referral after an undone merge

- **Found by:** an independent tester (a model).
- **How it showed:** Two people were merged, referred and parted. One's next file took over the other's chart.
- **Cause:** The chart was taken to be that of whoever had begun the sender's stay.
- **Fix:** A file names its person. [The design](../whose-chart-a-referral-is.md) has what else was tried, and the cost.
- **Test:** `TestTwoPatientsWhomTheSenderHadMergedEachGetTheirOwnChart`, and `TestDrawnCrowdsKeepEachPersonOnTheirOwnChart`.
