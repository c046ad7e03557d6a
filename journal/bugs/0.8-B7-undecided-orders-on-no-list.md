# B7: a referred patient's undecided orders were on no list, and a late dose lost its lateness

**Found by** a model that referred a patient with an overdue antibiotic.

**Cause.** Only the open chart worked out which offers were undecided. And a continued order began when it was continued.

**Fix.** The fold finds the open offers, so each is a task on the board and under To do. An offer says [since when its doses were wanted](../referred-orders.md#the-next-dose-is-confirmed-and-stays-late).

**Tests.** `TestAnOfferIsATaskUntilItIsDecidedAndALateDoseStaysLate`, the journeys' judge, and `referral.test.js`.
