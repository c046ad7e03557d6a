# C8: the report said that 1 patient in care lacked records, when 324 did

- **Found by:** an independent tester (a model).
- **How it showed:** After a rebuild from one phone of ten, in the printed report.
- **Cause:** A patient with no record here was "not in care", and the report printed the count of the rest as exact.
- **Fix:** The list marks them `care_unknown`, and has a card for them. The report says "not known; at least N" whenever there are any, or any entries are uncounted or unproved.
- **Test:** `web/test/losses.test.js`.
- **Cost:** The CSV's `in_care` has a third value.
