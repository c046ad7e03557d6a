# B10: ordinary FHIR orders were not understood, and hid their frequency

**Found by** a model that sent published examples of R4 MedicationRequests. They give a start in `timing.repeat`, and "every 6 hours" in `timing.code` and in words. Staff were shown only the start, as raw JSON.

**Cause.** Only a `repeat` with a period was read, and only the first of repeat, code and text was shown.

**Fix.** [The translator](../translating-fhir.md) reads all three. What it does not understand is shown whole, in words.

**Tests.** `clinic/fhir/fhir_test.go`. Five dosages of `TestAFHIROrdersWordsAreNeverDropped` were not understood before, and now are.
