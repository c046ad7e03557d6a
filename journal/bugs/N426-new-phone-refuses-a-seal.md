# N426. A phone hung up on a run of its own site, after rosters had been damaged

**Found by** the simulator, seed 92022562. **Open.** It came too late for an attempt.

**It shows** as a lost connection with no fault to blame. A phone that had been wiped and enrolled again was sent a run of an earlier term, and said that its seal was not the site's. The story stops there, so it is not known whether the phone then recovers.

**Cause.** Not found. A piece of the roster had rotted on one phone and on the server, so the phone may have lacked that term's opening.

**Test.** `TestDrawnSchedulesThatStillWait/N426`, which is expected to fail.
