# N47. The console could not decide on held acts

**Found by** an independent tester (a model).

**It showed** as "No record is waiting", while `except` said to make some acts again or dismiss them.

**Cause.** The fix of B1 had only commands.

**Fix.** The review screen lists them. Each can be dismissed, and a held revocation confirmed.

**Test.** `web/test/unheard.test.js`, which stands in for the server's list.

**Cost.** None.
