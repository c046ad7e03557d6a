# N4205: a referred result that was split off left its request closed

**Found by** a review of [N3825](N3825-struck-result-closes-its-request.md), and confirmed by test. A split at the sender was already right.

**How it showed.** The receiver moved its copy of a crossmatch to another patient. The request stayed closed, and the next file put the result back.

**Cause.** A referral closes a request by a record of its own, which gave way only to a struck result. That record shares the result's origin, so the result still seemed to be on the chart.

**Fix.** A result on a relative's chart counts as gone, both in the fold and at intake.

**Tests.** `TestARequestStaysOpenIfTheReceiverSplitsOffItsCopyOfTheResult`, and for the sender `TestARequestWhoseResultIsSplitOffIsOpenAtBothSites`.

**Cost.** None.
