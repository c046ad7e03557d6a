# N29. A phone with full storage missed the alarm

**Found by** an independent tester (a model).

**Cause.** In 0.5.0 the phone's host did nothing but retry the disk, so it never learned that its link had gone, and stayed "connected".

**Fix.** The change that lets a full phone hand over its records ended that, and brought the opposite fault: such a phone is linked outside any term,
which the app took for no server, so it rang beside a live one. The alarm now goes by whether the server is heard, and not by whether it takes this phone's writes.

**Test.** `web/test/alarm.test.js`. Its second step fails on 0.5.0 for the one reason, and before this fix for the other.
