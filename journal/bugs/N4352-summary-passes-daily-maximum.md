# N4352. A dose over the site's daily maximum passed on a summary

**Found by** an independent tester (a model).

**How it showed.** A patient had four doses of morphine in one ward, and was moved in an outage to a ward whose app had only a summary. A fifth had no finding there, and a danger in the first ward.

**Cause.** A summary keeps the doses that an order's own maximum counts, and otherwise only the last. The form did not count a summary as a doubt.

**Fix.** If the site limits a day's total of the drug and the chart is still a summary, the form says so. To keep a day's doses in every summary was not chosen: every app has one of every patient, and the air is what a busy site lacks.

**Test.** `TestADoseIsNotPassedUnderADailyMaximumOnASummaryAlone`.

**A second route.** A tester (a model) then showed the same with an order's own maximum, if the order was made after the summary. Any order's maximum for the drug now counts.
