# D25. A server of 0.3.0 at the app's address took the app back to protocol 1

**Found by** an independent tester (a model).

**Cause.** A browser installs whatever it finds at the service worker's address, and the guard against older protocols was in the incoming worker. That of 0.3.0 has none.

**Fix.** The worker is registered at `/service-worker.js`, where 0.3.0 has nothing. `/sw.js` is still served, so that earlier apps find the update, and they move once they run it.

**What is left.** An app that was installed by an earlier release can move only while a newer server answers at the address that it was installed from.
A browser offers no other way to change a registration. So no fix is possible for the rest: until a newer server has answered there, the phone runs
only the earlier release's code, and is given only that of 0.3.0.

**Test.** `web/test/releases.test.js`, with the released programs.
