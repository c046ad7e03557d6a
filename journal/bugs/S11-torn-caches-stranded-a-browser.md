# S11. After a power cut, a new browser never opened again

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**It showed** as "Getting the app…" for good, with the server running and a local record on the phone.

**Cause.** Chromium does not sync its caches. One whose index came back empty failed at every use, the service worker never replaced it, and the page would not start the engine until the worker was installed.

**Fix.** A cache or a file that cannot be read counts as lacking. The cache is deleted only once a server has given a file to put in it, since a fault that passes must not cost the offline app.
A phone that has a store starts its engine even if the worker cannot be installed, under the warning that part of the app is missing.

**Test.** "a phone whose copy of the app was torn by a power cut fetches it again", in `web/test/browserfiles.test.js`.

**What is left (N3200).** The mending needs a server, and a test that is expected to fail shows it. No page can make Chromium sync its caches, or the worker's own script: see [the design](../the-browsers-own-files.md).
