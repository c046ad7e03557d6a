# E8: a FHIR course ended with its first dose, and a refuted allergy was active

- **Found by:** an independent tester (a model).
- **How it showed:** A `MedicationRequest` with a loading dose, `timing.code` BID or three events was `completed` after one dose. A refuted or resolved `AllergyIntolerance` was an allergy on the chart, and `active` in the export.
- **Cause:** Only the first instruction's `timing.repeat` was read, and neither of an allergy's statuses.
- **Fix:** `clinic/fhir.go` reads them. An order is for one dose only if its dosage plainly is; any other stays open, and its line shows the timing as not understood. A `proposal`, `plan`, `option` or `unknown` never falls due. Dose and route are on the chart. The export keeps each status, and gives an order for one dose a `count` of 1.
- **Test:** `fhir_meaning_test.go` in `service/export`.
- **What failed on the way:** `Amount` takes "1 g twice a day" for a plain amount, with a long unit. Giving an order FHIR's own word for its route would have kept an `IV` dose from counting against it, so the usual routes are put in the app's words.
- **Cost:** An order whose dosage is in words alone stays open until it is stopped.
