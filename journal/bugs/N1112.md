# N1112: a corrected dose counts again if FHIR sends it again (open)

**Found by** an independent tester (a model).

**How it shows.** Staff correct a MedicationAdministration. Its system sends the same version again, with no idempotency key, and the dose
counts, with no alert.

**Cause.** The last version stands for the dose, and a correction names only the one that staff saw.

**Considered, and not built.** Putting a repeat before the version that it repeats would keep it out. But a system that sends its own
correction and then the dose again would lose a given dose in silence, which is worse. It needs an alert, in five languages.

**Test.** `TestACorrectedDoseThatFHIRSendsAgainStaysOutOrIsRaised`, which is expected to fail.
