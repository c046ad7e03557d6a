# A locked server's console had no way to give the kit

**Found by** a tester (a model). A signed-in console that was reloaded showed one red line, and the sign-in page never said that the server was locked.

**Cause.** The console could not tell a locked server's refusals from any others.

**Fix.** They carry `detail.locked`. The console then shows the sign-in under a notice, which goes when the server gets its key.

**Test.** `web/test/locked.test.js`.
