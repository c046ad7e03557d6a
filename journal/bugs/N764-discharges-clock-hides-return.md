# N764. A discharge's clock hides a return

**Found by** the fixer of R9. A return that had only doses or vital signs put the patient on no board, if only the discharge's clock was unchecked, or the two phones had reached different hubs.

**Cause.** A discharge does not name each dose, so the fold could not tell one that its author had seen from one that they had not. It doubted neither.

| Option | Verdict |
| --- | --- |
| Doubt every dose that the discharge does not name | No. R9's first version did, and 12 of 110 patients had a needless alert. |
| Trust any two phones that each had a hub | R9's fix, and this bug. |
| Follow the discharge's edges | Taken. A write now names the latest unstamped records that it was shown, and those name the rest (`record/precedents.go`). |

Care also came first if its stamp is one that the discharge's phone had reached. A discharge whose stamp came promptly is believed.

**Tests.** `TestAReturnThatOnlyADischargesClockHidesGoesUnderToSort` and `TestCareGoesUnderToSortOnlyIfItsHubWasNotTheDischarges`.

**Cost.** 0.7.0's discharges named less. One of those from an outage, with an unchecked clock, can go under To sort after the upgrade: nothing shows that its author had seen the last dose. Phones keep an outage's vital signs on a chart that has a discharge.

**What failed.** A board with no server has only urgent records, so it could not follow an edge through routine vital signs, and kept a discharged patient (seed 42024609). A discharge now names each boot's last record itself.
