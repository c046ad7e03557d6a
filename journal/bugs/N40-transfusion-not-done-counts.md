# N40. A FHIR transfusion that was not done used up its bag

**Found by** an independent tester (a model).

**It showed** as a unit that was `transfused`, with a `mismatch`, from a `Procedure` that was `not-done` or `entered-in-error`. Such an operation was listed among the surgeries.

**Cause.** Each reader asked for the status itself, and those of blood did not.

**Fix.** Such a record does not stand. Its line says so, and the export keeps its status.

**Test.** `TestAProcedureThatWasNotDoneUsesNoUnit`.

**Cost.** None.
