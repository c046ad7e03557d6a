# N1085: a stale FHIR version wins, and an export lacks a time and an amount

**Found by** an independent tester (a model). It came of N770's fix. A `not-done` of version 1, arriving after the `completed` of version 2, removed a given dose. A last version with no time or amount was exported without them.

**Cause.** Versions went by their arrival. Only the drug list filled one in from those before it.

**Fix.** `Record.OlderThan` reads a numeric `meta.versionId` and `meta.lastUpdated`. If they disagree, or are absent, arrival decides. A stale `MedicationRequest` opened a stopped order again, and goes by the same rule. Each record now has the versions that it `Replaced`, and the readers of a dose's fields look there. So exports, searches, papers and the chart's line agree.

**Rejected.** Sorting everything under an id by its number: a program that uses one id for all its doses begins again at 1, and its doses would be shuffled together. A late version joins a dose only where the one after it could have followed it.

**Tests.** `clinic/resent_test.go`, `clinic/resentorder_test.go` and `TestADoseIsExportedWithWhatItsLastVersionLeftOut`.

**Cost.** An export keeps a chart's earlier versions, within its existing bound on memory.

**What the first fix broke.** A second tester withdrew a dose, and entered it afresh as version 1. That was dropped as stale, and so was such an order. A number that comes again with another body now goes by its arrival (`TestASecondFirstVersionOfAFHIROrderIsNewUnlessItIsARetry`). One with the same body cannot be told from a retry.
