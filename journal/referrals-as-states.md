# A referral is a state

## The problem

One file for one patient worked. A second file, a return or a third site gave eighteen bugs. Origins changed when facts had not, since they held a stay's id, and stayed the same when details had changed.

## The design

A fact is its original record, its kind and, for an allergy or a task, which one. That is worked out on reading, so the origins that 0.7.0 stored need no migration. The receiver indexes its own records and its copies alike, and writes the difference.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Whose triage wins? | The newest file's, which hides the receiver's red. Writing copies with no basis: a phone still counts as having seen its own writes, and every return would be a dispute. | A copy lists what its author had seen. |
| Changed details | A second arrival, which would call a corrected age two people. | A comparison with what the sender had seen, and an alert with the old values. |
| An older file | Refusing it: a clock that was put back would keep out a new allergy. | It adds only what is unknown. The chart's length checks the clock. |
| A dose's order | None, for every dose. Naming none at all, by which a single extra dose put off a daily one in our first try. | The first order of its course, and its shape. |
| A wristband with no server | Always a suffix. We built that first: the patient's own wristband then opened nothing in every outage. | Unused if the phone has met every wristband, with an alert if another phone used it meanwhile. |

## What the judge found

`TestDrawnJourneysKeepOneTrueChart` draws 40 steps over two or three sites. 0.7.0 fails 141 of its first 150 stories. Our first version passed the written cases of those bugs, and failed about 20 of 600:

- A wristband that one site had merged away was not passed on, so a third site made a second chart. Files now carry every former wristband, and each leads to the chart.
- A task that had been restated for a later stay missed its correction.

A run of 50,000 then found one more kind: a correction came through a third site, and the sender's earlier file was taken to undo it. A file now names the corrections that it has undone.

It draws no intakes that are cut short. [Orders](referred-orders.md) and [people who are mixed up](whose-chart-a-referral-is.md) have their own judges.

## The cost

Importing `regexp` for the suffix put the phone app over its limit, by 30 kB, so a loop reads it.
Staff must still part two people whom 0.7.0 joined. Two charts that it made of one person are merged by the next file that shares a record with both.
