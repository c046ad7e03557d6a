# E9: FHIR dropped a sex and a death, and went by an old name

- **Found by:** an independent tester (a model).
- **How it showed:** `"sex":"femme"` and `"outcome":"Died"` were counted by the report and absent from FHIR. A `Patient` whose first name had `use: old` went by it.
- **Cause:** The export had its own table of sexes and its own test for death. The fold took `name.0`.
- **Fix:** The export asks `clinic`, as the report does. A name is chosen by its use and its period.
- **Test:** `TestFHIRHasTheSexAndTheDeathThatTheReportCounts` and `TestAFHIRPatientGoesByTheNameInUse`.
- **Cost:** None.
