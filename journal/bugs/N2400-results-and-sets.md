# N2400 to N2402. Three slips in results and order sets

**Found by** a tester, on the day that they were built. No release has them.

| Bug | It showed as | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N2400 | An unacknowledged critical result left the server's board, once its chart had 20,000 records. | Results were kept loosely, as when no state rested on them. | An abridged chart keeps each that is critical or names a request. | `TestAnAbridgedChartKeepsTheResultsThatAreAwaited` |
| N2401 | Glucose ">20" against a limit of 25 raised no alert and no question. Nor did potassium 7.5 in the boxes for another test. | A bound was judged as its number, and those boxes not at all. | A bound stands for its whole range, and is questioned if that crosses a limit. A test that is typed by its name is judged. | `bedside.test.js` |
| N2402 | A set with Panadol and paracetamol recorded both, with no warning. | Its lines were compared by spelling. | They are compared by the formulary when the table is saved. A brand that only the site's own table knows still passes. | `TestASetWithOneDrugUnderTwoNamesIsRefused` |
