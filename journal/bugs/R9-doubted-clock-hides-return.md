# R9. A doubted clock hides a return

**Found by** a review. N570 left two ways for a patient who was back to be on no board. The return had only doses or vital signs. Or a clock was set back while its phone slept, and the discharge was then typed from paper.

**Cause.** Doses and vital signs went by any clock that was not plainly wrong. And paperwork that knew of a record outranked it, unless its phone had seen the clock go back, which a sleeping phone cannot.

**Fix.** Any care from an unchecked clock may follow a discharge, unless its stamp or a discharge written at the time rules that out. Lists of patients no longer skip such records.

N570 feared that this would flood To sort. On 2,000 stories from seed 30200000, the first version did not:

| Rule | Stories that end under To sort | Answers that differ from the truth, and are marked |
| --- | --- | --- |
| Before | 160 | 3,885 |
| Doses and vital signs count | 160 | 3,890 |
| And against paperwork too | 160 | 3,911 |

**What failed.** Those stories have too few doses to show the cost. `TestFourHoursWithNoServerRaiseFewAlertsAndStoreLittleMore` did: 12 of 110 patients had a needless alert. So the rule now spares records whose phones were both in touch with a hub, and paperwork that is under 30 minutes late.

**Cost.** After an outage in which phones slept, a discharge goes under To sort if it was typed later than that, or missed a lone phone's dose. That was not measured at a full site's load.

**Test.** `TestAReturnThatOnlyADoubtedClockHidesGoesUnderToSort`. The judge draws neither kind of return.

What that left is [N764](N764-discharges-clock-hides-return.md).
