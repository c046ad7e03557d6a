# B13. A token named `console` died with its server

**Found by** an independent tester (a model).

**It showed** as 401 from a replacement, for a token that had been confirmed.

**Cause.** A browser's sign-in was told from a token by its name.

**Fix.** A sign-in's file is marked as one. `--revoke console` ends both kinds.

**Test.** `TestATokenNamedConsoleOutlivesItsServer`.

**Cost.** An operator's token of that name from an earlier release cannot be told from a sign-in, and so ends a week after it was made.
