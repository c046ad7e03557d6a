# N901: a row for one route silenced the daily maximum

**Found by** an independent tester (a model). The fix of N719 caused it.

**How it showed.** With `paracetamol | 4 g/day` and `paracetamol IV | 3 g/day`, a seventh gram drew no warning.

**Cause.** The row that described a dose best displaced the plain one, so IV doses left its total.

**Fix.** A plain row gives way only to a row that allows more (`limit.displaces`).

**Test.** `TestAStricterRowForOneRouteLeavesTheDrugsOwnDailyMaximum`.
