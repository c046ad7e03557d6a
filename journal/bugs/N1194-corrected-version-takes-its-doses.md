# N1194: correcting one of two equal versions of an order makes the other due

**Found by** an independent tester (a model). 0.7.0 has it too. Staff corrected, as a duplicate, the version that a dose named. A given one-off, or a running infusion, was then plainly due.

**Cause.** Doses passed only between versions that stand.

**Fix.** The version that a correction leaves takes the corrected one's doses, if their regimen, dates and stay agree.

**Rejected.** Passing them to an order that was first sent again after the correction. Staff may have turned the pump off meanwhile, and the chart would say that it ran.

**Wrong guess.** The first try compared the two orders' stays. A corrected record is in none, so a dose of an earlier stay settled a new order. It now goes by the dose's stay.

**The stop.** A stop of the corrected version did not pass at first, so the other could be due. Staff who stop a duplicate and then correct it leave the same records as those who stop the order. The stop now passes, with an alert, so that no real order ends in silence.

**Tests.** `TestCorrectingOneOfTwoEqualVersionsOfAnOrderLeavesItsDoseToTheOther` and `TestAStopOutlastsTheCorrectionOfOneOfTwoEqualVersionsWithAnAlert`.
