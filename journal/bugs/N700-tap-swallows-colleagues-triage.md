# A tap swallowed a colleague's triage

**Found by.** An independent tester (a model).

**How it showed.** A red triage came while a nurse's finger was on a button. No screen showed it, and her green replaced it with no alert.

**Cause.** The engine took any reading of a chart for its being shown. The screen drops a drawing under a finger. Forms read the chart too, as the form for vital signs does at each check.

**Fix.** A chart's news now stays until its screen says that the drawing is on the page, or a form has told of it. A reading with no lines shows nothing.

**Test.** `TestOnlyADrawingThatReachedTheScreenCountsAsSeen`.

**Cost.** One more call for each drawing. A form may tell of a record that its user saw on another screen.
