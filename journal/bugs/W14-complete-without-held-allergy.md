# W14: complete without held allergy

- **Found by:** an independent tester (a model).
- **How it showed:** A file said that it was complete while an allergy awaited review.
- **Cause:** The review queue was not consulted.
- **Fix:** A held write on any of the patient's wristbands makes a server's file incomplete. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAReferralIsIncompleteWhileOneOfItsRecordsAwaitsReview`, which fails on 0.7.0.
- **Cost:** The queue is read for each file. A phone's file still goes by what its chart says.
