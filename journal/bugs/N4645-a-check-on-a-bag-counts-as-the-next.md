# N4645. A second record late in an infusion's bag counts as the next bag (open)

**Found by** an independent tester (a model), who was trying the fix of N4209. It came with that fix.

**It shows** as a false hazard of overdose. Bags of 1 g each run for 15 minutes, and each is also recorded as running after 10. They count twice.

**Cause.** A new bag and a note that the last still runs are the same record. One that changes nothing is taken for a new bag once half of the last is gone.

**Not fixed.** To wait for less to be left is what N4642 was: bags that were changed a little early went uncounted, and six grams raised nothing. The record would have to say which it is. The fix of N4209 stays, since a missed overdose is worse than a hazard that a doctor can decide.

**Test.** `TestACheckOnABagIsNoNewBag` is expected to fail.
