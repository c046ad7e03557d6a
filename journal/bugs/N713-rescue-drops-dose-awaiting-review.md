# A rescue dropped a dose that awaited review

**Found by** an independent tester (a model).

**How it showed.** A phone became a reader's before it had sent a dose. A rescue of every phone named the dose only on standard error, and the new site was `whole` with nothing to review.

**Cause.** A rescue treated the unstamped writes of a revoked phone, or of one whose role forbids them, as refused. A server holds those for review.

**Fix.** One function sorts both outboxes and carried copies. Such a write goes in the file as `for_review`, unless an operator has rejected it.

**Test.** `TestWritesThatAwaitReviewAreExportedForReviewUnlessTheyWereRejected`. `TestMergeSaysWhatItLacksAndRefuses` had demanded that a revoked phone's write be left out, and now demands that it be for review.

**Cost.** A stolen phone's writes reach the new site's review, if that phone is rescued.
