# N264 to N268. Leads on merges and splits

**Found by** independent testers (models), who had no time to try them. Each test was seen to fail first.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N264 | The merge form showed a former patient with no name and no records, and warned of no difference. | It was drawn from the card, as the chart was asked for. | It waits up to 3 s for the server, and compares again when Record is pressed. | `web/test/stays.test.js` |
| N265 | With no server, opening a used unit put an alert in the inbox that a merge had ended. | The patients' charts had been dropped. Only the unit's screen said so. | The phone cannot know, and the inbox says that too. | `TestAUnitsAlertSaysIfThePhoneLacksTheChartsThatMayHaveEndedIt` |
| N266 | After a split of a huge chart, `records` had both patients' old notes, or those that had been moved. | What was left out was counted by its chain. | Each is counted for the patient who has it. | `TestAHugeChartCountsWhatASplitMovedOnItsNewChartAlone` |
| N267 | A tag's triage that came late moved a patient on the server's board, and not on the list of charts in use. | A triage was routine, and had no chart judged again. | Nothing is routine on a chart that is tied to another. | `TestATriageThatComesLateFromATagMovesItsLine` |
| N268 | "Deceased: No.Went home" was a death. | A full stop ended the answer only before a space. | It does between two words too. | `TestAnOutcomeThatOnlyStartsLikeADeathIsNone` |

**Cost.** Each write on a merged or split chart has it judged again for the next list.
