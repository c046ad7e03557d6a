# N426. Phones hang up on a run that was sealed in a term whose opening is lost

**Found by** the simulator, seed 92022562. **Open.** It came too late for an attempt.

**It shows** as phones that lose their connections: 19 of them in this story, and one twice running. The story stops there, so it is not known how long that goes on.

**Cause.** A server sealed the short last page of one term during the next. That next term's opening then rotted on the server, and no phone had it. The server still sends the run out as a copy, and a phone cannot check its seal. Syncs and remnants ask whether both a run's term and its signer's are opened, but the making of copies asks only about the first.

**What a fix needs.** To hold the run back would leave its entries unsafe for good, so the server must seal them again.

**Test.** `TestDrawnSchedulesThatStillWait/N426`, which is expected to fail.
