# N294. A long chart that shared a unit of blood was miscounted, and said to be too large

**Found by** a review, while N320 was being fixed. **Fixed.**

**It showed** in a test with small allowances. A chart of 311 records said 316, 324 or 618, with `partial` and the alert `too_large`, once its unit was recorded under a second wristband.

**Cause.** To see whether a unit's recipients are merged, the fold read a recipient's chains within the chart's own allowance. That spent the room twice, and what the second reading left out, even of another patient, was counted as the chart's.

**Fix.** A patient's fold uses the family that it has already read. Any other recipient is read within an allowance of its own, and only for the kinds that say who a patient is.

**Test.** `TestALongChartThatSharesAUnitIsStillCountedAndSummedUp`. N320's test had got its second read from such a unit, and now asks for it directly.

**Cost.** None.
