# N260 to N263. Leads on stays and blood groups

N260 was **found by** drawn charts, and the rest by independent testers (models), who had no time to try them.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N260 | Merging a discharged wristband took a patient off the boards with no alert, if they had been merged before. | The discharge's author held the earlier merge, and so was taken to have seen the patient. | It must have been about that chart. | `TestMergingADischargedWristbandIsRaisedThoughThePatientWasMergedBefore` |
| N261 | A registration from paper, dated inside a finished stay, readmitted the patient with no word. | It reads the same as a return after a forgotten discharge (N117). | It raises `stay`, unless it is dated shortly before the discharge was typed and long after the stay's last arrival or move. | `TestARegistrationFromPaperThatMayBeOfAFinishedStayIsRaised` |
| N262 | `A`, and then `A+` at a return, raised `group` and showed none. | They were compared for equality. | A group without its RhD agrees with the same in full, which is shown. | `TestAGroupWithoutItsRhDAgreesWithTheSameInFull` |
| N263 | Clearing or changing a group hid the one that a return from paper then gave. | The change was dated later. | A backdated arrival's group stands until it has been seen, unless it repeats an earlier one. | `TestAChangeOfGroupHidesNoOtherThatAReturnFromPaperGives` |

**Not chosen** for N261: leaving the patient discharged. If they have come back, that takes them off the boards.

**Cost.** Stored charts can gain or lose these alerts.
