# N570. A few ward stories get a wrong answer that is not marked

**Found by** [the judge of clinical truth](../clinical-truth.md): 28 of 100,000 stories, in 3 of which a patient in care was shown as having left (seeds 3021716, 3030769 and 3058977). **Every known story is fixed, and 100,000 fresh ones then passed.** The rest is a limit of promise 6.

## First step: a rule for each cause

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

The rules were measured together, and not one by one. A draft of them failed 3 of 20,000 from seed 4000000, one with a dose due too soon and one with a triage missing.

**What failed.** Leaving a dose to sort whenever its time or its order's was unchecked made the drug list depend on the order of stamps. The rule now needs the clocks to contradict what the dose's author had seen.

## Second step: record the doubt, and mark it by general rules

The first step guessed from stamps which times to doubt. So it doubted every record of an outage once that was stamped, and none before.
A phone now compares its calendar with its monotonic clock, and flags its writes.

| Considered | Verdict |
| --- | --- |
| Keep the site's time by the monotonic clock | That clock stops in sleep on many devices, so sleep looks just like a jump forward. A phone would "correct" a right clock. |
| One flag, doubted in both directions | Built first. A phone that had only restarted would have put its own backdated discharge under To sort. |
| **Two flags: unchecked, and set back** | Chosen. Between records whose authors had not seen each other, either is a doubt. Against paperwork whose author had seen the record, only a clock that went back is. |

Two rules then replaced six clauses about stays:

- Records are filed as if every clock were right. Whatever only a doubted clock puts on its side of a discharge is then marked (`stays/clocks.go`).
- A stay with care on both sides of a discharge is marked, whichever stay that care names (`doubtStraddled`).

The rest were single faults, such as a dose that fitted two orders, and the app calling a late registration a new arrival while a discharge was in dispute.

**Finding them.** At one failure in 5,000 stories, the judge was too slow to search with. A throwaway copy played the same stories and questions on the fold alone, in 4 ms each against 50 to 100.

| After | Wrong, on fresh seeds of that copy |
| --- | --- |
| The flags, and the five known stories | 42 of 250,000 |
| The two rules | 11 of 400,000 |
| Widening the second, and mending the app's registration | 1 of 200,000 |
| Further single faults | 2 of 100,000; then 1 of 400,000, which was mended too |

The judge itself, now with hubs, then played fresh seeds six times.

| From seed | Stories, at least | Wrong and unmarked |
| --- | --- | --- |
| 12000000 | 75,000 | 1: a slow clock's unstamped stop passed for a plan. Such an order is now not known to be due. |
| 13000000 | 63,000 | 1: a corrected discharge left the patient off the board of a phone that was behind the server's list. Mended. |
| 14000000, with both mended | 60,000 | 0. Time ran out. |
| 15000000 | 50,000 | 0. It was stopped for the fixes of [N585](N585.md). |
| 16000000 | 100,000 | 1: a return was the chart's first record, and the earlier stay's discharge ended it, even once that stay's own arrival had been typed. It now goes under To sort. |
| **17000000, on ff1c717c** | **100,000** | **0** |

In that last run, 98 of the 12,872 stories in the app with no outage and no slip needed sorting, which is 0.76%. Of 16.1 million answers, 164,683 differed from the truth and were marked.

## What is left

Each batch brought a new kind of story, so expect more. These three were left then, and were since fixed as X3 and [R9](R9-doubted-clock-hides-return.md):

- In that last story, the chart is still wrong until the earlier arrival is typed. Its records until then are those of one stay that was typed up from paper.
- A return whose only records are doses or vital signs goes by the clocks, unless one was plainly wrong.
- A clock that is set back while its phone sleeps or is off, by less than that time, is only flagged as unchecked.

**Tests.** `TestStoriesThatOnceFailed`, `TestAWriteSaysWhenItsClockMayHaveJumped`.
