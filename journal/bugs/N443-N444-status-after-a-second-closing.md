# N443, N444. The status was wrong after a second closing

**Found by** earlier reviews, and then shown in tests.

**N443.** Records that were accepted after a closing stayed `unsafe` once a second archive had them. N342's fix left archived records out of the count of lost copies,
and not out of the writes that wait for their first. Now it leaves them out of both.

**N444.** A token was revoked after the last phone had erased itself, and was rightly pending. Closing again ended that, though a replacement would still honour the token.
A closing takes earlier acts with it because its phones hold them too. A further one that no phone was left to hold now takes none.

**Tests.** `TestWhatIsAcceptedAfterAClosingIsUnsafeOnlyUntilItIsArchived`, `TestAClosingThatNoPhoneIsLeftToHoldEndsNoActsWait`.

**Cost.** If the last phones are written off or revoked after a second closing, the acts between the two are listed as pending for good.
