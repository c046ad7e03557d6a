# S49: the CSV and the paper dated operations by their typing

Found by an independent tester (a model).

**How it showed.** An operation that was typed days later had that day in the CSV's `at`. On paper, a relook came before the first laparotomy.

**Cause.** Each reader had its own rule for a record's time, and the paper its own sort.

**Fix.** `clinic.CareBegan` is the one rule. The paper, the photos and the site's forms put records in the chart's order of care, and operations by their start.

**Tests.** `TestARowHasAnOperationsStartAndADosesDrug`, `TestPaperDatesAndCountsCareAsTheChartDoes`.

**Cost.** None measured.
