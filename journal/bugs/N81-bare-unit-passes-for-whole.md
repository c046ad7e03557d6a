# N81. A used unit's chart lost its reaction, and said that nothing was missing

**Found by** an independent tester (a model).

**It showed** when a unit that had been used over a day ago was opened during a rebuild. D2's fix had caused it.

**Cause.** The app keeps only the bare fate of such a unit, and owes the rest. Any answer cleared that debt, even an empty one, and the bare records then passed for held.

**Fix.** The unit stays owed until an answer has each of its records.

**Test.** `TestABareUnitIsOwedUntilAnAnswerHasItsRecords`.

The same tester found that a bare transfusion lost its `not-done`, and counted again. Its status is now kept (`TestABareTransfusionThatWasNotDoneStaysSo`).

**Cost.** If the server has lost one for good, the chart goes on saying that it is partial.
