# D15. With full storage the app did not open

**Found by** an independent tester (a model).

**It showed** as "Lifeboat has stopped. QuotaExceededError", with every chart out of reach.

**Cause.** Opening a store wrote the row that shuts out earlier tabs.

**Fix.** If that fails, the store is only read, and its first commit takes it over. Each commit now counts itself in that row, so an opening that
had no room never writes over what another has written since. A banner says that the storage is full.

**A wrong idea.** Deleting the row needs no quota, but cannot tell two such openings apart, and fails on a disk that is really full.

**Tests.** `web/test/alarm.test.js`, `TestAStoreWithNoRoomOpensAndTakesOverWhenThereIsSome`, `TestAnOpeningWithNoRoomOverwritesNothingThatItHasNotRead`.

**Cost.** One small put more in each commit.
