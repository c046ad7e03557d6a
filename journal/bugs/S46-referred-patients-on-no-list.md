# S46: a referred patient could be on no list, or in a bed for ever

Found by an independent tester (a model).

**How it showed.** A referred patient whom nobody had registered here was treated, or died, and that day's report neither counted nor listed them. And after **Refer** alone, which the nurse's card allowed, a patient kept a bed with nothing listed.

**Cause.** The report listed only the first move, operation or discharge of such a stay. The card was wrong: a referral is often written hours before the patient goes, so only a discharge ends a stay.

**Fix.** The unregistered patient is listed once on each day of care or in a bed. A referral in an open stay that no care has followed is listed from its day on, until a discharge or more care. The card says to press both.

**Tests.** `TestAnUnregisteredReferredPatientIsListedOnEachDayHere`, `TestAReferralWithNoDischargeIsListedUntilStaffSayMore`.

**Cost.** A patient who waits for transport is listed until they are discharged, or cared for again.
