# A list's triage was dated at its import

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A row said that a green patient came six days ago. A red triage from paper, two hours old, left them green with no alert.

**Cause.** Only the row's registration had its time.

**Fix.** The triage has it too. That changes the triage's id, so a row stands for its undated triage wherever the history has or names that one. An import that an earlier release began can still fill its gaps, and writes nothing twice.

**Test.** `TestARowsTriageHasItsTimeUnlessAnEarlierReleaseWroteIt`.

**Cost.** A triage that an earlier release imported stays dated at its import, as does that of a row with no date.
