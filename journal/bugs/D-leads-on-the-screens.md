# D: small wrong facts on the screens

- **Found by:** an independent tester (a model), on the running app.
- **Tests:** `web/test/stays.test.js`, `TestLocalProductCodesAreWhole`, `TestAUnitOnBothWristbandsOfOnePatientWentToOne`, `TestAMoveThatWouldBeginAStayIsWarnedOf`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After Back, Find had an old name, and Find a unit "In stock" | The results were kept from before | Both search again when they are shown |
| Find put a dead patient in a ward | A card took no note of discharges | It has no ward once the patient has left |
| Two patients in "Bed 3" on the board of all wards | A row never named its ward | It does there, and on that handover sheet |
| A double click stacked two forms for an unknown patient | The form opens only after a call to the engine | It opens only if the board is still on show |
| Give took an empty amount | Only the Dose form required it | A dose that is given needs one |
| Dose took a time a year before arrival | Only the future was checked | A warning, from a week before the first registration |
| One unit on both wristbands of a merged patient went to "more than one patient" | A unit compared keys | It reads the first patient's merges, when it has several |
| Bags `AXY12VA0` and `AXY12VB0` became one | A whole code had to have digits | Codes from A to D may have letters |

- **What failed first:** The warning of a time long before arrival was given for every kind, and stopped a note that was copied from old paper.
