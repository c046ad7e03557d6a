# E7: in FHIR, a merged patient had no allergies

- **Found by:** an independent tester (a model).
- **How it showed:** An allergy on a merged duplicate, or under `p104` for `P-104`, referred to an inactive `Patient` to which nothing linked.
- **Cause:** `subject` used the key as it was written, and the link went one way.
- **Fix:** Every resource refers to the patient who stays, as CSV's `patient` does, and that `Patient` has a `replaces` link to each other key.
- **Test:** `TestFHIRFilesEveryRecordUnderThePatientWhoStays`.
- **Cost:** A resource's subject changes between two exports if a merge comes between them.
