# N236. An order is still due if its dose was in a later page that is lost

**Found by** a review of N98's fix. **Open.** The chart says that records are missing.

**Cause.** Only an order whose own position is written off is doubted.

**Why that was not widened.** To doubt every order before any write-off would blank the due times of the whole site for the loss of a few entries of other charts.
The server knows which lost positions could be a chart's, and phones do not. It would have to tell them with each chart. That has not been tried.

**Test.** `TestAnOrderWhoseDoseWasInALostPageIsNotSaidToBeDue`, which is expected to fail.
