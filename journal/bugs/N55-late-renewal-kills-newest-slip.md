# N55. A late, older renewal kills the newest slip in its name

**Found by** an independent tester (a model), from the code. Another model made it show.

**Open.** No fix has been tried. B6's fix caused it, and it errs towards refusing.

**Cause.** A slip lives while its name has had no more renewals than when it was made. They are counted, and not ordered.

**Test.** `TestALateOlderRenewalLeavesTheNewestSlip`, which is expected to fail.
