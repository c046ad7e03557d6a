# N292. On an idle site `as_of` was twice as old as the manual says

**Found by** an independent tester (a model), who saw 5.4 s. **Fixed.** It was early, and so never false.

**Cause.** A message that ends a silence is dated from its start, since it may have waited out all of it. Every idle ping ends one of 2.5 s, and is then the last word for 2.5 s more.

**Fix.** The echo that comes with the ping (K22) proves when the phone had nothing left to send. That time is used where it is later. It was already the only guard on a slow path.

**Test.** `TestAsOfIsNoOlderThanAnIdlePhonesLastPing`: 5.04 s before, and under 2.6 s now.

**Cost.** None.
