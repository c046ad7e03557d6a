# F7: one chart with nine scans ended the list of patients

- **Found by:** an independent tester (a model).
- **How it showed:** Nine operation notes of 2 MB made `export --format patients` fail for the whole site, even once they were corrected.
- **Cause:** The bodies passed the fold's 16 MiB, and one chart that was cut was an error of the whole export.
- **Fix:** Such a chart is folded again with each field over 4 KiB shortened. If it is too large even so, its row says that under `standing`, and the list goes on.
- **Test:** `patients_chart_test.go` in `service/export`: `TestNoChartIsTooLargeForThePatientList`.
- **Cost:** Such a chart is read twice.
