# N46. The console was blank until a phone came

**Found by** an independent tester (a model).

**It showed** after a restore from the stick, or any restart with no phone in reach. The overview had only an error, and so lacked the code that phones must scan. The fix of K44 had caused it.

**Cause.** The first run's sign-in is made before the API starts, and so passed for one from an earlier run. And the page failed whole when its list of gaps was refused.

**Fix.** A token's age is judged against the start of the process. The overview does without that list.

**Test.** `web/test/unheard.test.js`.

**Cost.** None.
