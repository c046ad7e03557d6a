# A revocation vanished after damage to the roster, and came back at a restart

**Found by** the simulator, at seed 3506946.

**How it showed.** One stored piece of a server's roster was damaged while a later act was on no phone. The server fetched the piece again, but went on without the act until it next started.

**Cause.** Loading passed over the pieces that followed the damaged one, and nothing looked at them again.

**Fix.** The roster keeps those pieces aside. After each piece that it merges, it adds any that the log now reaches, and checks their signatures as it would a stranger's.
A phone's roster can then grow by more than its server sent. My first fix left those records on the phone until its next connection. It now passes them on: `TestAnActThatWasStrandedOnAPhoneReachesTheServer`.

**Test.** `TestRecordsAfterADamagedPieceCountOnceItIsFetchedAgain`, which had been marked as expected to fail.

**Cost.** None that can be measured. Until a phone brings the damaged piece, the later acts still cannot be checked, and so do not count.
