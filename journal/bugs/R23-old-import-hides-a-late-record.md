# R23: after an old import, a late record was current with no alert

**Found by** a review of the project's records. **The silence is fixed. The order cannot be,** since 0.6.0's export has no link between boots.

**Cause.** N362's alert left out orders and custody. It also missed a phone whose clock was set back, unless one import brought both records.

**Fix.** If an import has lost a boot's link, another boot's record is in doubt if it was written before that one was stamped. Custody and FHIR's versions of an order get the alert too.

**A wrong guess.** I expected every order to be affected. Orders go by their times and stops by id, so only FHIR's versions are, and only with a clock that was set back.

**Tests.** `TestALateHandoverOrOrderIsNeverCurrentWithNoAlertAfterAnOldImport`. `TestALateRecordIsNeverCurrentWithNoAlertOnceALostStretchIsImported` no longer skips 30 of its 64 cases.
N362's and N329's tests are back in 0.6.0's format, and are expected to fail.

**Left.** The chart must itself have a record that shows the lost link.
