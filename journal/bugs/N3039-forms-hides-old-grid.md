# N3039: Forms lacked an old grid, and did not say so

**Found by** an independent tester (a model).

**How it showed.** After 1,024 sets of vital signs, a phone that came later had none of a stay's first columns, and Forms had no caution.

**Cause.** Columns are left out with old vital signs, which leaves a chart complete for care. Its sentence spoke only of notes and vital signs.

**Fix.** Forms shows the chart's sentence whenever records are left out, and that names the columns of forms, on the summary too. The columns stay on the server.

**Test.** `TestTheFormsOfALongChartSayThatOldColumnsAreLeftOut`.

**Cost.** Forms has the caution on any such chart, even one that never had a grid.
