# N4210: an infusion that was started is due, after a merge

**Found by** the judge of clinical truth: seed 970022668. `9dc95739` has it too.

**How it showed.** A phone whose clock went back 26 hours orders paracetamol as needed, out of reach, and the patient is discharged. They come back on a new wristband. The API orders an infusion of paracetamol, a dose that names no order starts it, and the two charts are merged. The infusion was then plainly due.

**Cause.** The earlier order was under To sort, and so counted as open. It fitted the dose better than the infusion did, and took it. Only after a disputed discharge did the chart allow for a best fit that may have ended.
Neither a merge nor a wrong clock is needed: any order under To sort could take the dose of a new course, or of a new single dose.

**Fix.** An order that may have ended rules out no other. If the dose could be either's, it goes under To sort and both orders are in doubt, unless they are courses that say the same.

**Tests.** `TestAnOrderThatIsToSortTakesNoDoseThatMayBeAnothers`, and the story `an-order-to-sort-takes-no-other-orders-dose.json`.

**Cost.** Such a dose on a stored chart is now under To sort, until its order has been sorted.
