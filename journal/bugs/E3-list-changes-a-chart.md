# E3: a list changed a chart, and readmitted a dead patient

- **Found by:** an independent tester (a model).
- **How it showed:** In `gaps`, or where a chart had records and no registration, the row was written with `admit`.
- **Cause:** A wristband counted as new if no registration could be seen, whatever else its chart had and whatever its standing.
- **Fix:** `compare.go` writes only on a chart with no record but the row's own, and only if its standing is settled. Each batch is compared just before it is stamped, and again if a phone began one of its charts in between.
- **Test:** `patientlist_charts_test.go` in `service/api`: `TestAListChangesNoChartThatHasARecord` and `TestAListWritesNothingForAChartThatTheServerCannotVouchFor`.
- **Cost:** A wristband whose records are all struck can no longer be registered by a list. In `gaps`, rows wait for the phones or a write-off.
