# N410. An app showed a late record as current, even on a chart with one spelling

**Found by** a review of [N329](N329-woven-charts-out-of-order.md), and shown with a real server and app in one process.

**It showed** when a phone triaged green, restarted, wrote on another chart, and triaged red. Once the green had been stamped last, other apps' boards and charts said green, with no alert. The server said red.

**Cause.** Only the server's answer about a chart gives the order. An app that had every entry from a sync never asked. And the answer ordered one chain alone, so it could not place a chain's last entry among another's (N329).

**Fix.** After a fold, an app asks for a chart's chains if an entry waited for its stamp, and one of another boot of its phone was stamped meanwhile.
The answer's order also names the position that each late entry goes ahead of. Its form is the same, and an older app passes over a position that its chain does not have.

**Wrong guess.** Asking only for the chain that had the entry. Drawn histories then showed one chain in its true places and another by position, which was worse than neither.

**Tests.** `TestAnAppLearnsWhereALateRecordGoesThoughItsPhoneHadRestarted` and `TestAnAppListsRecordsAsTheServerDoesInAnyOrderOfStamps`.

**Cost.** One request for each such chain, at each start of the app. Late records of different boots and chains that go ahead of one position are ranked by their phone's clock.
