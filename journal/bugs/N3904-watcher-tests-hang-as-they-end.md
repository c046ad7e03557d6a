# N3904. Three tests of the watcher could hang as they ended

**Found by** repeating `host/peer`, where one run of ten never ended. **Fixed** in the tests. The product was right.

**Cause.** They run in simulated time, which stands still while any goroutine waits for a mutex. Their clean-up closed an HTTP server, which says farewell on each TLS connection with its mutex held, and that write slept for the test's round trip.
If a connection ended just then, its goroutine waited for the mutex, and so the sleep never ended.

**Fix.** The connections are cut, and have ended, before the server is closed.

**Test.** Three loops of those tests hung after 8, 25 and 76 runs. With the fix, three loops made 924 runs and none hung.

**Cost.** None.
