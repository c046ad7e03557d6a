# N200 and N201. An arrival and a triage were passed over with no word

**Found by** the project's own records, as what the fixes of N117 and N119 had left. Each test was seen to fail first.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N200 | A ward registered a patient who had had a move elsewhere, and did not get them on its board. | Registrations give the first place, and any move comes after that. | It raises `place`, and both boards have them. | `TestAnArrivalInAnotherWardIsRaisedOnceThePatientHasMoved` |
| N201 | A triage that was written after a return, and dated between the stays, left the patient untriaged. | It is of neither stay, and only orders were checked. | It raises `stay`, until the stay has a triage. | `TestATriageThatLapsesAsItIsWrittenIsRaised` |

**Not chosen.** Taking the arrival for a move. If it were a slip of the wristband, the patient would leave the board of the ward that has them.

**Cost.** Stored charts of patients who are in care can gain these alerts.
