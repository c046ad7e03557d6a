# N243. Two servers disagree on a saved write after a revocation

**Found by** the simulator, seed 73001404: one of 10,000 schedules. **Open.** No fix has been tried.

**It shows** when a blank server that has heard one phone revokes its predecessor, while that phone has a short page only as a share. Three minutes after the faults end,
one of two servers has a saved write of that page, and the other does not have it in that place.

**Cause.** Not known. The story first fails at the commit that fixed N163, which changes when phones sync, so that may only have uncovered it.

**Test.** `TestTwoServersAgreeAfterARevocationWithOnePhoneHeard`, which is expected to fail.
