# N3350: a split opened a request or a device again, with no alert

**Found by** an independent tester (a model).

**How it showed.** A split moved a drain and left its "Taken out" behind, or moved a request and left its result. Each was open again, in silence.

**Cause.** The `parted` alert knew only of a task's `done`.

**Fix.** It is raised for results, problems and devices too.

**Test.** `TestASplitThatPartsSomethingFromWhatEndedItRaisesAnAlert`.

**Cost.** None.
