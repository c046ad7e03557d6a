# Z8: the report counted a diagnosis twice

- **Found by:** an independent tester (a model).
- **How it showed:** One stay had it on the registration and on the discharge.
- **Cause:** Each kind of record added its own ticks. Two operations, or an operation and a discharge, did the same.
- **Fix:** The tally keeps the earliest tick of an item in each stay. A procedure counts for each operation that ticks it.
- **Test:** `TestADiagnosisCountsOnceForAStayAndAProcedureOnceForAnOperation`.
- **Not chosen, and wrong guesses:** Doing it in the digest, which cannot tell a diagnosis from a procedure, since it rests on no table.
- **Cost:** None known.
