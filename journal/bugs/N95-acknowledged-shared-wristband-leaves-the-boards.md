# N95. Once `identity` was acknowledged, one person's discharge took the other off every board

**Found by** an independent tester (a model).

**Cause.** N41's fix kept such a chart in care until the alert was acknowledged, and took an acknowledgement from before the discharge for that.

**Fix.** It counts only if its author had seen the last discharge. Otherwise the alert is open again.

**Test.** `TestADischargeFromASharedWristbandMustBeLookedAtAgain`.

**Cost.** A stored chart of this kind is back on a board, until its alert is acknowledged.
