# C9: the list of what is missing had a patient once for each key

- **Found by:** an independent tester (a model).
- **How it showed:** Two patients, one spelt in two ways and one merged, had four rows.
- **Cause:** `lacking` made a row for each key of the server's list.
- **Fix:** It adds up the rows of each patient, under the key that stands for them. `gaps` still goes by the key as written, as its manual says.
- **Test:** `TestTheListOfWhatIsMissingHasEachPatientOnce`.
- **Cost:** A missing record that names two of one patient's keys counts twice.
