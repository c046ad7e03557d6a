# K54. About one drawn schedule in 25,000 failed

**Found by** the project's own records. **Fixed**, for every seed that was known to fail.

**It showed** as a rate of failure at the top of the promises, in place of a fix. That has gone.

| Seeds | Their cause, fix and tests |
| --- | --- |
| 38854270 | [A1](A1-duty-dropped-at-a-revocation.md) |
| 38951874 | [A2](A2-decoded-page-thrown-away.md) |
| 38762341, 38890263 | [C5](C5-copies-forgotten.md) |

The simulator now draws more, and 53,500 schedules on the way found four more faults, which are mended.

**What is left.** No run of 100,000 has been made on one commit, so the rate today is not known.
Stories still drift: the three of A1 and A2 had all come to pass without their fixes. So each of those fixes also has a test that rests on no timing.
