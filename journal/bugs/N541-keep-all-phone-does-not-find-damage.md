# N541. A phone that keeps everything did not find damage to its newest page

**Found by** the simulator, seed 93009896. **Open.**

**It showed** as a `keep_all` phone that still lacked 17 records after three minutes of syncs, so that it could not have rebuilt the site alone.

**Cause.** The scrub read only whole pages and the runs that a phone had undertaken to keep. The damaged run was neither, so the phone went on reporting it.

**Tried, and undone.** Having such a phone's scrub take every run in turn. The story passed. But an independent tester (a model) damaged four photos on a running phone, and three then stayed missing even after a restart,
which without the change brings all four back. Why the server did not send them again is not known.

**Test.** `TestAKeepAllPhoneIsRefilledAfterDamage`, which is expected to fail.
