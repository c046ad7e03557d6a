# N951. A true answer to To sort leaves a wrong chart

**Found by** the judge of clinical truth, once its staff answered To sort. About one answer in 25 left a wrong chart with no mark.

| Seed | What was wrong | Cause | Fix |
| --- | --- | --- | --- |
| 42001602 | A patient whom an outside system had triaged went back to their old ward. | That system is in no ward. | The stay begins in the ward of whoever said that they are back. |
| 42013588 | The new stay's balance lacked a drink. | To sort lists no fluids, and often no vital signs, so they stayed behind. | They follow the earliest care that staff filed. |
| 42023124 | A patient who had left was in a third stay. | A clock put one move in doubt, and the button called it a new arrival, though its stay had one. | The button names that stay. |
| 13883779 | Records that were filed into the earlier stay went into the later. | The button names the stay's last discharge, which only restated it, and was dated near the return. | That discharge's own stay is used. |
| 3021716 | Saying that a patient was back took them off the board. | A slow clock still dated the arrival before an outside system's discharge. | The answer outranks a doubted clock. |
| 44007296 | An old stay's order was offered again. | A slow clock dated the return before that stay's own arrival. | The same. |
| 44007286 | A patient who had come back, and left again, stayed on the board. | The answer does not say which of two discharges it follows. | They stay, with an alert that names the second. |
| 45001481 | The last stay's vital signs flagged the new one. | A filing settled the vital signs that it did not list, though a fast clock kept them in the later stay. | They are asked about next. |
| 30106437 | A patient who was back had no flag. | Undated vital signs had been called paperwork before the return was typed. | They go by their time, once staff say that the patient was back by then. |

**Tests.** Each of those stories is in `TestStoriesThatOnceFailed`.

**Cost.** None known.

**What failed.** The fix for 44007296 at first moved every such return past the last discharge, which ended a true dispute (seed 46001368). One that already follows a discharge now stays where it is.

**The common cause remains.** An answer says that a stay is new, and not which discharge it follows. So others are to be expected.

## A later search

10,000 ordinary stories from seed 50000000 had no wrong answer. So a scratch build redrew each story until it had a return that was typed late, was unregistered by an outside system, or overtook its discharge. Some 55,000 of those gave four. Their seeds mean nothing to the ordinary draw, so three are kept, shrunk, in `TestStoriesThatOnceFailed`.

| What was wrong | Cause | Fix |
| --- | --- | --- |
| A patient who had just been admitted left the board. | The late discharge of an unregistered stay came minutes after the next arrival, and looked like a stay that was typed up. | It is not, if there was care between the last discharge and that arrival. |
| A patient who was back had no flag. | A nurse had called the vital signs paperwork, knowing of the care that was later filed as a return. | They go under To sort. |
| The last stay's vital signs flagged the next. | An overruled discharge was raised only if a triage, an order or the like came before it. | It is raised whatever came before. Looking for vital signs would make readers disagree, since phones drop old ones. |
| The judge wanted ward B, and the chart said A. | The patient was in A, by a move that was still on paper. The chart was right. | None, and no new excuse. |

With those fixes, 25,000 fresh ordinary stories from seed 51000000 had no unmarked wrong answer. The 1,068 plain stories from seed 30100000 still end with 202 alerts, and 9 under To sort. The aim of 300,000 stories was not reached: it takes three hours on six idle cores. Another 80,000 then gave three: N1114, N1115 and N1116.
