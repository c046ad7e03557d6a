# N2611. Early in a rebuild, a ward can lack a patient whose return is in doubt

**Found by** a review, which [compared early lists with whole folds](../independent-check-0.9.0.md#the-changes-after-9b3fbae7).

**How it shows.** A patient has care after their discharge, so they are perhaps back. With no server, another ward gives them care. That ward's board lacks them until the history is back.

**Cause.** An early list follows from an earlier server's, and folds no chart. It cannot see that the patient was only perhaps back. Package `lists` names the other cases.

**Fix.** None yet.

**Test.** `TestAPatientWhoWasPerhapsBackIsListedForAWardThatHasSinceGivenCare` is expected to fail.
