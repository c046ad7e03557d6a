# E14: the list of patients lost a bed, and had struck wristbands

- **Found by:** an independent tester (a model).
- **How it showed:** A patient back from theatre had no bed. A wristband whose every record was struck had a row, if one was vitals, a dose or a note.
- **Cause:** The export made a fold of its own, without the site's wards, and took any record that it had left out for care.
- **Fix:** `cases.SiteOf` makes the fold for every reader on a server, and the list goes by the fold's `Withdrawn`. With no zone set, exports now read a date alone in the server's zone, as charts do.
- **Test:** `patients_chart_test.go` in `service/export`: `TestThePatientListKeepsABedThroughTheatre` and `TestThePatientListLeavesOutAWristbandWhoseEveryRecordIsStruck`.
- **Cost:** None.
