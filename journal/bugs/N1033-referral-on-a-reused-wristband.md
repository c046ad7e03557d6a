# N1033: referral on a reused wristband

- **Found by:** an independent tester (a model).
- **How it showed:** The sender struck a registration and gave its wristband to another, whose file took over the first patient's chart.
- **Cause:** A struck record counted as shared, for the sake of W10.
- **Fix:** It does so only if the new registration is the old with one slip put right. A first fix compared three letters of any word, which joined relatives and unknown patients. [The design](../whose-chart-a-referral-is.md) has what else was tried, and the cost.
- **Test:** `TestAWristbandThatTheSenderGaveToAnotherLeadsToAnotherChart`, and `TestDrawnCrowdsKeepEachPersonOnTheirOwnChart`.
