# N719: a route in a row's title left other routes with no maximum

**Found by** an independent tester (a model). The fix of X11 caused it.

**How it showed.** With the row `midazolam oral solution | 20 mg`, 200 mg by NG tube drew no warning. The rows "morphine inj" and "morphine tabs" each warned against the other's doses.

**Cause.** A title's route was copied into its maximums, as if the site had written `20 mg oral`. A title's form was dropped.

**Fix.** A title only chooses among the rows of its drug (`drugs/forms.go`). The rows that describe a dose best hold, for each kind of maximum, so some row always does.
A dose counts towards a daily maximum unless it has one in another row.

**What was rejected.** Taking only the row whose title is exactly the dose's name loses `morphine | 60 mg/day` for a dose of "morphine IV" that has its own row for one dose.

**Cost.** A site with a row for one route alone is warned by it for other routes. The warning names the row.

**Tests.** `TestAMaximumHoldsHoweverItsDrugIsWritten` and `TestADoseCountsTowardsADailyMaximumUnlessItHasARowOfItsOwn`.
