# V13: the log had acts that nobody made

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** Signing out was logged as a revocation from the command line, and each new slip as a cancellation. The console also called a referral "records of many patients" (M15).

**Cause.** Whatever acts appeared at the end of the roster's list during a call were the caller's. By the code, a phone's file that brought older acts shifted that list, and logged the newest again.

**Fix.** An act is logged where it is recorded, and only if it is of a kind that people ask for. A sign-out, and an acceptance that an import carries over, are nobody's. `token --revoke` is one entry, however many tokens have the name.

**Tests.** `TestANewSlipIsNotLoggedAsCancelled`, `TestASignInByTokenEndsWithItsWeekOrItsToken` and `TestCommandsThatShowOrBringInRecordsAreLogged`.

**Cost.** None. False entries that 0.7.0 made stay, since nothing may delete from the log.
