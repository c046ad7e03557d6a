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

**Tests.** Each of those stories is in `TestStoriesThatOnceFailed`.

**Cost.** None known.
