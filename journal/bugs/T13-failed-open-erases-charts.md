# One failed open erased the chart cache

**Found by.** An independent tester (a model).

**How it showed.** One EIO at a start, and a colleague's allergy was gone for good.

**Cause.** Four places took any error for loss: the native app's opening, the browser's key, the atomic store's index, and the cache's contents, which the next save wrote over.

**Fix.** Only a lost or wrong key erases. Anything else is tried for three seconds. Then the app keeps its charts in memory, and leaves the store for a later start.

**Test.** `TestAStartWhoseReadsFailDeletesNoChart` and `TestAFailedReadAtOpeningDeletesNothing`. The browser's case has no test.

**Cost.** A phone whose cache stays unreadable starts three seconds late, and fetches its charts at each start.
