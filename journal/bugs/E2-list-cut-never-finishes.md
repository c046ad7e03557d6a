# E2: a list whose import was cut could never be finished

- **Found by:** an independent tester (a model).
- **How it showed:** After the server's death, 576 of 2,000 rows were "registered already" at every try, and the site stayed in `gaps`.
- **Cause:** The import knew its own records by their bodies. One that was named and lacked its body passed for somebody else's, so it was never sent again, and no phone had it.
- **Fix:** It knows them by id. Before it judges any chart, it sends again each of its own that the history lacks.
- **Test:** `patientlist_charts_test.go` in `service/api`: `TestAListThatAServersDeathCutIsFinishedByRunningItAgain`.
- **What failed on the way:** A test with two rows left no gap, since a few small bodies travel with the next receipt.
- **Cost:** One more pass over the list. A row that 0.5.0 misread has another id now, so a gap that it left must be written off.
