# N570. A few ward stories get a wrong answer that is not marked

**Found by** [the judge of clinical truth](../clinical-truth.md): 28 of 100,000 stories, in 3 of which a patient in care was shown as having left (seeds 3021716, 3030769 and 3058977). **Open, and mended in part.**

## What was mended

All 28 were shrunk and grouped. Most rested on an *unchecked* time: one that only a phone's clock gave, while no server could agree with it.

| Cause | The chart now |
| --- | --- |
| An unchecked time ordered a discharge and some care, or an arrival. All three patients who left the board are here. | Puts the care or the arrival under To sort, or leaves a second arrival open. |
| Two discharges, unknown to each other, were taken for one. | Marks the stay as unconfirmed. |
| "Last stay's paperwork" was dated in the stay before that. | Marks the stay as unconfirmed. |
| A fast clock let a move outdate one from paper. | Raises the dispute. |
| A wrong clock dated a dose before an order that its author had seen. | Has staff file the dose. |
| An order was answered as paperwork while the patient might be back. | Gives it as `unknown` in FHIR. It is still lapsed on the chart, which is under To sort. |
| A late, disputed discharge changed the outcome of a later arrival's stay. | Keeps the later outcome. |

| | Before | After |
| --- | --- | --- |
| The 28 stories, each played alone | 28 wrong | 7 wrong. In none is a patient in care shown as having left, though 3021716 now shows an old triage. |
| Fresh seeds | 28 of 100,000 | 3 of 30,000 from seed 5000000. Each miscounts stays, in an export or the report. |
| Stories with no outage and no slip that need sorting, on those seeds | 0.81% | 27 of 3,355, or 0.80% |
| **The cost:** stories on sites with an outage that end under To sort, on the same 2,400 | 150, or 6.3% | 202, or 8.4% |

The rules were measured together, and not one by one. A draft of them failed 3 of 20,000 from seed 4000000, one with a dose due too soon and one with a triage missing. Those still fail.

**What failed.** Leaving a dose to sort whenever its time or its order's was unchecked made the drug list depend on the order of stamps. The rule now needs the clocks to contradict what the dose's author had seen.

## What is left

- A phone whose clock has jumped believes it until a server is back, so its own chart can keep an old triage, or a patient who has left.
- A registration that is typed after the next stay has begun can be counted on the wrong day, and a return that nobody registered can go uncounted.
- An order can outlast its stay, after a disputed discharge or an arrival by a slow clock. A withheld dose can miss an order on a mistyped wristband.
- A return whose only records are doses or vital signs still goes by unchecked clocks, so that patient can be on no board. No drawn story has shown it.

**Not tried.** A running phone could notice that its clock has jumped, and say so in its records. That would end the first of these, and most of the cost.

**Test.** `TestStoriesThatStillFail`, expected to fail. The mended stories are in `TestStoriesThatOnceFailed`.
