# N445. In a rebuild, a dose in a page that has not come can look due

**Found by** a review of N315's fix, and then shown in a test. **Open.**

**It shows** while the site is `rebuilding`, if no index names the dose yet. The order is due, with no `lost` alert, on a `?partial` read and on an app that never had the dose.
The chart says that it may lack anything, and the board that records are being gathered. A plain read waits, or gives an early chart, whose orders have `doses_unknown`.

**Cause.** `Sought` is empty until the site has `gaps`.

**Why it is not fixed.** Counting every absent position would raise `lost` on nearly every order at every rebuild, and fold every row again as each page came. It needs a doubt with no alert,
which the app must be told of and must drop as pages come. That was too large a change for the end of a release.

**Test.** `TestAnOrderIsNotDueInARebuildWhileAnAbsentPageMayHaveItsDose`, expected to fail.
