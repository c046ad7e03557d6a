# A form doubted a dose because its own phone had stood still

**Found by** `charts.test.js`, under pauses. **Fixed.**

**How it showed.** With the server up and nothing missing, a dose's form said "Records are still being gathered, so a colleague may have given this dose".

**Cause.** A check waits 3 s for its answers. It counted time in which the phone was frozen, and could have heard none.

**Fix.** Each try counts for at most half a second.

**Test.** `TestAChecksPatienceLeavesOutThePhonesOwnPause`.

**Cost.** A phone so slow that each try takes over half a second makes six tries, however long they take.
