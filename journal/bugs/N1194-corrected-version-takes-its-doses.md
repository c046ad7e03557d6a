# N1194: correcting one of two equal versions of an order makes the other due

**Found by** an independent tester (a model). 0.7.0 has it too. Staff corrected, as a duplicate, the version that a dose named. A given one-off, or a running infusion, was then plainly due.

**Cause.** Doses passed only between versions that stand.

**Fix.** The version that a correction leaves takes the corrected one's doses, if their regimen, dates and stay agree.

**Rejected.** Passing them to an order that was first sent again after the correction. Staff may have turned the pump off meanwhile, and the chart would say that it ran.

**Wrong guess.** The first try compared the two orders' stays. A corrected record is in none, so a dose of an earlier stay settled a new order. It now goes by the dose's stay.

**What remains.** A stop of the corrected version does not pass, so the other can be due. Passing it was not built: staff who stop a duplicate line and then correct it leave the same records, and their real order would silently end.

**Tests.** `TestCorrectingOneOfTwoEqualVersionsOfAnOrderLeavesItsDoseToTheOther`. `TestAStopOutlastsTheCorrectionOfOneOfTwoEqualVersions` is expected to fail.
