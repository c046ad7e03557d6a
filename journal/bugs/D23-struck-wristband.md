# D23: a wristband that was struck stayed admitted

- **Found by:** an independent tester (a model).
- **How it showed:** A mistaken registration was corrected. Its wristband stayed on the board, and in progress in FHIR.
- **Cause:** A patient was in care if they had any record, struck or not.
- **Fix:** A chart with no record of care that stands is `withdrawn`. A fold that leaves records out remembers the first few, so that it can tell too.
- **Test:** `TestAWristbandWithNothingStandingIsNobodys`.
- **Cost:** A wristband with a triage that stands stays on the board, since someone may be wearing it.
