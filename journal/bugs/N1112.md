# N1112: a corrected dose counts again if FHIR sends it again

**Found by** an independent tester (a model).

**How it shows.** Staff correct a MedicationAdministration. Its system sends the same version again, with no idempotency key, and the dose
counts, with no alert.

**Cause.** The last version stands for the dose, and a correction names only the one that staff saw.

**Fix.** A version that only repeats what staff had corrected is struck too, with one alert, and its order says "Ask if given" until that is acknowledged.
A system that corrects its own dose and sends it again is believed. [The design](../translating-fhir.md) has the options.

**Tests.** `TestADoseThatStaffCorrectedStaysOutWhenItIsSentAgainAndIsAskedAbout`, and the drawn versions of `resentdrawn_test.go`, which failed before.
