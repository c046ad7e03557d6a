# D4: with no server, a merged chart showed the older triage

- **Found by:** an independent tester (a model).
- **How it showed:** After the app restarted, an old green on one wristband came after a new red on the other.
- **Cause:** Two writes that were not yet stamped had no order if they were of different boots.
- **Fix:** The app ranks its boots by its outbox, which no clock can upset, and the fold goes by that.
- **Test:** `TestTheBoardAndThePaperAgreeWithTheFullChartThroughRestarts`, which holds the app's chart to the same writes as a server would have them.
- **What failed first:** That test at first compared the app only with itself, and passed.
- **Cost:** A fold of a chart with unsent writes goes through the outbox once.
