# E16: a list's readmitted patient was "Here already"

- **Found by:** an independent tester (a model).
- **How it showed:** The import exited 0, and the patient stayed discharged and in no count.
- **Cause:** A row was compared with who the patient is, and not with whether they had left.
- **Fix:** The row is refused, and says to readmit in the app. Only the row that began the stay, if it gives its arrival, is known.
- **Test:** `patientlist_charts_test.go` in `service/api`: `TestAListChangesNoChartThatHasARecord`.
- **Cost:** An old list that is run again exits 1 if any of its patients has left since.
