# N1172: a reader's held write joined the history unreviewed

**Found by** an independent tester (a model), who saw it in 0.7.0 too. A write was held for review, and its phone was made a carer's again. The tester restarted the phone and the server, but the phone alone is enough.

**Cause.** A phone that starts offers its refused writes again, and the server judged them by the present role alone. Its user had been told that the write was refused, and may have recorded it again.

**Fix.** At a change of role, the roster notes which listed writes the old role forbade, and forbids them until they are accepted. Outboxes, holders' copies, handover files and rescues all ask it.

**Test.** `TestAReadersHeldWriteStillAwaitsReviewOnceItsPhoneIsACarersAgain`, with a restart and a replacement. It failed before.

**Rejected.** Holding every listed write would also hold a sound carer's own, which is listed only because a revoked server stamped it or a revoked phone carried it.

**Later.** Writes that the roster had not listed were [N4250](N4250-unlisted-writes-join-with-their-role.md).

**Cost.** No format changes.
