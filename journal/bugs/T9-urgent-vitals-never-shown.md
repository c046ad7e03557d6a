# T9: urgent vital signs never reach colleagues

Fixed. An independent tester (a model) found it.

**How it showed.** With no server, signs that were followed by a restart or by 64 writes, or were saved as the server died, reached no board.

**Cause.** They were in the class of notes, which was posted only from among a boot's newest 64 writes.

**Fix.** Urgent vital signs are in the class of doses, and are always posted. Of other signs and notes, each chart's newest 32 from each boot are posted, which is what a hub keeps.

**Test.** `TestVitalSignsFromBeforeARestartReachColleagues`. It fails on 0.7.0.

**Cost.** A long outbox sends a new hub up to 32 more posts for each chart and boot. A hub keeps 512 urgent sets of a patient, and not 32.
