# K15 and K55. A later write was listed first, and the earlier stayed current in silence

**Found by** the simulator, and then written into the promises as a limit.

**Ending.** The order of listing cannot be fixed. The silence is fixed.

**Why no order can be right.** Cut a site in two, with a server and three phones on each side. Care must not wait, so each side makes a write safe. Now swap which was sent first, and shift one side's clocks to match. Every node sees exactly what it saw before, so any rule lists the two the same way, and is wrong once.

**It showed** with a replacement an hour slow. An API caller's green triage stood over its later red with no alert, and so did a blood group and vitals. A registration's ward and complaint had no alert whoever wrote them.

**Cause.** Two API writes were one author's unless their servers' clocks said that the terms overlapped, and those clocks are what is wrong. The alert for vitals used the same test, on the last two sets only.

**Fix.** An API write records how far its server knew each of the newest eight terms to have come, or was told by `Lifeboat-After`. It replaces another only if that covers it. The `order` alert goes by the same evidence, for each sign and for a registration's details.

**What went wrong.** My first test passed without the fix: a slow server is pulled up to the last opening that it knows, so the site must be older than that. And a request with no `Lifeboat-After` gave a zero position, which made an entry that no reader would take. An API test caught it, and it has a test of its own.

**API writes that 0.5.0 stored** do not say what their server knew. But each term's opening says which others its server had heard of (`roster/unheard.go`). Two such writes are now in dispute if the higher term had not heard of the lower, so stored charts can gain that alert. An alert at every change of term would have marked every restart. Test: `TestStoredOutsideWritesThatOnlyClocksOrderRaiseAnAlert`.

**A safe write that is sent again to an older leader** counts at its lower stamp, and so moves before its predecessor. Where that leader has three phones this is the case above: swap which server was asked first, and no node sees a difference. The chart has an alert (`TestAWriteThatHasMovedBeforeItsPredecessorRaisesAnAlert`).

Where it has no phones I tried opening a new term before such a write, as a leader that has lost its spare does. `TestASafeWriteThatIsSentAgainToAnOlderLeaderKeepsItsPlace` then passed, and I did not keep it. It fails again if the replacement starts after that term. And a lone server would open a term, and lose its roll call, each time that its phones slept and a monitor wrote, which soon uses up the eight terms that a write can name. This is now a stated limit of promise 3, and `TestAWriteThatTwoLeadersStampedIsListedOnceAtItsLowerStampAndShowsBoth` has replaced that test.

**Why no rule can keep its place.** Leaders A and B each have three phones, and have not heard of each other. A has the lower term. They end with one event X at each, and P before it at B.
Either the caller sent P and X to B, and then X again to A; or X to A, and then P and X again to B. Every write was safe before the next was sent. The order is P, X in the first, and X, P in the second.
With A's clock shifted to match, each server and phone has the same inputs in both, so any rule lists them the same way and is wrong once. Nor can A refuse X, which for all it knows is new.
Where A has no phones it could refuse every API write, but that would break promise 5 and leave this case as it is.

**That resend could also undo a later write in silence,** as a review of this proof showed. If the older leader had meanwhile taken a red triage, the green that was sent again followed it there, and replaced it.
A write with several stamps is now taken to follow another only if the server of each stamp knew of that. Otherwise the chart has an alert: `TestAWriteThatIsSentAgainToAnOlderLeaderUndoesNoLaterOneInSilence`.
An ordinary failover has none (`TestAWriteThatIsSentAgainAfterAFailoverStillReplacesTheOneBefore`), unless the new server has heard of neither write. Stored charts cannot gain one, since 0.5.0's writes do not say what was known.
An export at first had only the first stamp's `seen`, so a site that imported one lost that alert: [N272](N272-export-lacks-a-second-stamps-seen.md).

**What is left.** Clocks still decide for a record over eight terms or 32 readings back. An event has room to name only so many terms, and a long chart is folded from its latest readings. So they do for stored API writes in terms of 0.3.0, or of two leaders of which the newer had heard of the older, since nothing stored says more.

**K55.** The simulator's excuse trusted the product's term number once any clock had been wrong. It now bounds each number from the clocks alone, so two equally fast servers, or a number that is ahead for no reason, are not excused.

**Tests.** `TestAWriteThatIsListedTooEarlyIsNeverPassedOverInSilence` (54 cases), the three after it, and `TestClocksAloneDoNotSayWhichOfTwoLeadersVitalsAreLater`.

**Cost.** Up to eight spans on an API write. One that is stamped before any phone has reported to a blank server can raise a needless dispute. So can the first vitals after a restart, from a phone that lacked the last ones, and stored charts can gain that `order` alert. An app of 0.5.0 takes a new API write to have seen phones' essential records, until it updates.
