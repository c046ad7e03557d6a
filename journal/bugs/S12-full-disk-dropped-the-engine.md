# S12. A disk that was full for a moment deleted the offline app

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**It showed** when the disk filled within a minute of the app's start. With no server the app then did not open, even with room again.

**Cause.** The service worker passed on the cache's own response. Chromium stores compiled code with that entry, and drops the entry if that write fails.

**Fix.** The worker answers with a new response, to which nothing is attached. Scripts get the same care as the engine.

**Test.** "the engine is not given the cache's own file…", in `web/test/browserfiles.test.js`. It checks the cause, since the loss itself needs a real disk to be full at the moment that Chromium chooses.

**Cost.** The browser no longer keeps compiled code. On a busy machine, the median of eight starts went from 0.99 s to 1.44 s.

**A wrong turn.** Passing the file on as a Blob cost only half as much, and passed every test. But on the tester's disk of 300 MB the engine could then not be read at all, even with room to spare. The body is now passed on as a stream.
