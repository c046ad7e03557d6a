# N1005: a written-off phone that came back put the site in `gaps`

**Found by** an independent tester (a model). It came of U6's fix. While such a phone sent its backlog over a slow link, the board gave 503 for 11 to 15 s.

**Cause.** Holders brought its newest writes first. The hole before them was called lost, since their author was written off, though it was connected and sending them.

**Fix.** They are awaited for as long as it is connected, as any other phone's are.

**Wrong guess.** The first fix also asked that it had not `HandedOver`. That is true of a phone that was heard earlier in the term, so the tester's script still failed.

**Test.** `TestTheHolesOfAWrittenOffPhoneAreNoGapsWhileItIsSendingThem`.
