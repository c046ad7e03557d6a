# N392. Mending the last stay's discharge ended a return

**Found by** an independent tester (a model). A patient was back by a move, or on a tag that was merged before its triage. Typing the old discharge again, with its old time, took her off every board with no alert.

**Cause.** A backdated discharge was doubted only if the return was a registration. And once the old discharge was struck, a tag's merge followed no discharge.

**Fix.** A discharge that is dated nearer to an earlier one than to the return from that is doubted too, and raises `place`. A discharge that was struck only after the return still counts for both.

**Test.** `TestMendingTheLastStaysDischargeEndsNoReturn`.

**Cost.** Such stored charts are back on a board with `place`. So is a second stay whose move in was typed with no time, if its discharge is dated nearer to the first stay's. A discharge with no time settles it.
