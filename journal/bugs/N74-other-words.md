# N74. Plain things in other words were misread

**Found by** an independent tester (a model).

| How it showed | Fix |
| --- | --- |
| "Dead on arrival", "mort" or "متوفى" was no death, so a move to the mortuary readmitted. | The outcome's first word decides, and there are more of them. |
| Under "Allergies (e.g. penicillin)", latex became an allergy that named penicillin. The fix of E1 had caused it. | A heading's example names nothing. |
| A list admitted those with a "Date discharged", or the status "Died 05/01". | Both are read as having left. |
| "NKDA." and "No known drug allergy" were substances. | They are none. |
| A FHIR `Procedure`'s `code` was dropped. | It is the operation's name. |

**Tests.** `TestADeathAndALackOfAllergiesAreReadInOtherWords`, `TestAnAllergysHeadingKeepsItsMeaning`.

**Cost.** Stored outcomes such as "died in theatre" now read as deaths.
