# N1195: a patient whom both sites name after a transfer gets a second chart

**Found by** an independent tester (a model). 0.7.0 does not have it. An unnamed patient is referred, and discharged as transferred. The sites then type Mohammed and Muhammad. The next file makes a second chart, with an alert.

**Cause.** Since N1084's second fix, details that follow a discharge may be those of the wristband's next wearer, so unlike names are not joined.

| Option, weighed by reading | Verdict |
| --- | --- |
| A transfer does not end the chart's opening | No. The story behind N1084's second fix has that same discharge, and two people would share a chart. |
| The same, unless the details name a ward | No. The next wearer's details need not name one. |
| Join names that are nearly alike | No. It would join Hassan and Hussein. |

**Fix.** Staff are [asked](../whose-chart-a-referral-is.md#asking). If they cannot tell, a second chart with an alert is the safer mistake.

**Test.** `TestStaffAreAskedWhoseChartItIsAndTheirAnswerHoldsForLaterFiles`.
