# N110 to N114. Five leads on charts, all real

**Found by** independent testers (models), who read them in the code and had no time to try them. Each test was seen to fail first.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N110 | "Deceased: no" and "Dead bowel, transferred" were deaths. "Patient died" was none. | The fix of N74 went by the first word alone. | A denial takes it back, and "dead" must be said of the patient. | `TestAnOutcomeThatOnlyStartsLikeADeathIsNone` |
| N111 | A place in the mortuary was an admission in the daily report. | Any bed counted. | Only one before a death, and outside a mortuary. | `TestAPlaceForTheDeadIsNoAdmission` |
| N112 | The last stay's discharge, written up after the return, ended the triage and orders that were given at the door. | All that a discharge's author had seen was taken for the old stay's. | That holds only if it was written before the return. | `TestADischargeThatIsWrittenUpLateLeavesCareAtTheDoorToTheNewStay` |
| N112 | While a merge had a discharge in dispute, merging a third wristband ended the orders. | Only disputes that the third's author could know of were looked for. | A dispute that stood when it was registered counts. | `TestMergingAThirdWristbandEndsNoOrderWhileADischargeIsInDispute` |
| N113 | Details refused an `order` alert's remedy with "Nothing has been changed". It had no field for a ward or an alias, and clearing a complaint settled nothing. | The form writes only changes. | With that alert it writes the complaint and the alias as shown. For a place, the remedy asks for a move. | `web/test/details.test.js`, `TestEachRemedySettlesDetailsThatTwoServersTook` |
| N114 | A chart had the `unit` alert, and its row on the board had none. | It was added after the summary was made. | It is part of the summary. | `TestABoardsRowHasTheAlertOfAUnitThatWentToTwo` |

**A wrong turn.** Storing N114's alert on each patient's line took the app's cache past its budget. The app now reads it from the unit's line.

**Left as it is.** A wristband that was registered before any dispute arose is a return, though a move that knew nothing of the discharge comes later.

**Cost.** Stored charts and past days' reports can read differently in these cases.
