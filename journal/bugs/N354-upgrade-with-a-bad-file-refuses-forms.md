# N354. A phone that is upgraded with an unreadable file refuses new forms

**Found by** an independent tester (a model). It is the price of the fix of N161. **No fix is possible.** It is a stated limit of promise 2.

**It shows** at every start of `phone run` from its upgrade until one can read everything. The refusal said to send a new form, which was refused too.

**Why no fix is possible.** 0.5.0 kept a form's name in one place, and no server learns it. Take two disks that differ only in whether the unread part has form F. The phone reads the same from both, so it takes F on both, and counts it twice on one, or refuses it on both. To take it was tried: [N351](N351-unread-form-of-an-earlier-release.md). Nor could a server settle it, since the earlier release's event does not name its form, and two writes with equal bodies are two events.

**What was done.** The refusal names the two ways out: send the write with no form id after a look at the chart, or move the file away.

**Tests.** The refusal and the ways out: `TestAnUnreadFormOfAnEarlierReleaseCountsOnce`, `TestAPhoneThatIsUpgradedWithAnUnreadFileTakesFormsOnceThatIsMovedAway`.
