# E11: `-` under Bed was a bed

- **Found by:** an independent tester (a model).
- **How it showed:** The daily report counted `-`, `N/A` and `?` as admissions and beds in use.
- **Cause:** Bed and Ward were exempt from the blanks, for the sake of a bed `U`.
- **Fix:** Only `U`, and a ward `NA`, are exempt.
- **Test:** `cells_test.go` in `service/patientlist`: `TestASpreadsheetsOwnCellsAreNotTakenAtFaceValue`.
- **Cost:** Beds that 0.5.0 imported stay until the patient is moved.
