# N3031: an answered request was open again after a referral

**Found by** an independent tester (a model).

**How it showed.** A later file brought a result, and its request stayed on the receiver's worklist. Referred back, it was open at the site that had answered it. It had lost its `tests`.

**Cause.** Only a task's `done` travelled as a closing. A result names its request by an id that means nothing elsewhere.

**Fix.** Each answered request adds a line that closes it, as a cancellation does, and is withdrawn with its result. A site's own results count as closings when a patient comes back. `tests` travels.

**Test.** `TestARequestThatHasAResultAtAnySiteIsClosedAtAll`, `TestAFileFromBeforeAResultDoesNotOpenItsRequestAgain`.

**Cost.** One more line, "Task done", in a file and on the receiver's history for each answered request.
