# S50: FHIR lost an old stay's corrections, a dose's drug and a striking

Found by an independent tester (a model).

**How it showed.** Once a patient came back, the earlier `Encounter` had the replaced complaint and no ward. A dose that named only its order was "not stated". A wristband whose only record was struck was an active `Patient`. "Ward 3" was "Ward Ward 3".

**Cause.** The export read single records where the chart had an answer.

**Fix.** `clinic.Outcome` gives each stay's complaint and last place by the chart's own rules, and `Amendments.OrderedDrug` a dose's drug. `active` follows `Withdrawn`.

**Tests.** `TestARowHasAnOperationsStartAndADosesDrug`, `TestEachEncounterIsAsItsStayEnded`, `TestADoseThatNamesOnlyItsOrderHasThatDrugInFHIR`, `TestAPatientWhoseEveryRecordIsStruckIsNotActive`.

**Cost.** An export remembers one more text for each order, within its bound on memory.
