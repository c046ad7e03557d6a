# N3033: a return ended an unacknowledged critical result

**Found by** an independent tester (a model).

**How it showed.** Potassium 7.1, sent home, called back: the new arrival took the alert and the result off the chart.

**Cause.** Only the latest stay was searched.

**Fix.** The whole chart is. Until it is acknowledged, the result is also at the chart's head and on the summary.

**Test.** `TestACriticalResultOutlastsItsStay`.

**Cost.** Results of earlier stays that nobody acknowledged alert again.
