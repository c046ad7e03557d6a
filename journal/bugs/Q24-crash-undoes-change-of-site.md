# Q24: a browser's crash hid a newly joined site

A review found it on 0.7.0. Its unsent record was never sent, and the lock screen said "all records saved".

**Cause.** The name of the store was kept only in localStorage, which Chromium writes 5 s later at the soonest, and at most 60 times an hour.

**Fix.** The settings have a numbered copy in IndexedDB, written with strict durability. The newer of the two is taken at the start, and is durable before any store opens. That covers the PIN and the count of wrong PINs too. With no copy, as after an upgrade, every store that exists is listed under Sites, which mends a phone that 0.7.0 has harmed. The lock screen now counts the sites that were left, and claims nothing while one is uncounted.

Listing the stores at every start was not built: a join that was abandoned leaves a blank store, which would then be offered for ever. It is now offered once.

**Test.** `web/test/settings.test.js`.
