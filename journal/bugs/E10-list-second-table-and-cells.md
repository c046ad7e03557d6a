# E10: a second table, and a spreadsheet's own cells, were misread

- **Found by:** an independent tester (a model).
- **How it showed:** Rows under a second table's headings were read by the first's. `="00417"` was a wristband, `#N/A` a name, and "Patient #" part of the name.
- **Cause:** Only an exact repeat of the headings was known as one. Only wristbands were checked for failed formulas, and headings lost their `#`.
- **Fix:** Rows under other headings are refused, before the table as well as after it. `="…"` is taken off, and a chart that 0.5.0 began under it is still found. A failed formula refuses its row. So does one more separator than the headings have, which shifted a row whose last cell was empty.
- **Test:** `cells_test.go` in `service/patientlist`: `TestARowIsReadOnlyByItsOwnHeadings` and `TestASpreadsheetsOwnCellsAreNotTakenAtFaceValue`.
- **Cost:** A row with a separator left over at its end is refused.
