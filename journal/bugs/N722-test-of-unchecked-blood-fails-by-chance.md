# N722: the test of unchecked blood failed by chance

**Found by** two runs of the tests under load.

**How it showed.** `TestAChartSaysThatItsBloodCouldNotBeChecked` was refused a chart that lacked nothing of its own. Alone it passed 790 runs, 400 of them on one core.

**Cause.** The test's server has no clinical rules, and such a server gave every entity the tag zero. If a checkpoint's counts reached the phones before the server died, which takes a few seconds,
the lost page's shortfall counted against every chart. A real server always has the rules.

**Wrong guesses.** That the directory had arrived; that a phone's outbox still had the writes; that a pause of 12 s before the stop would show it.
Random pauses of up to 4 s between all the steps, in 150 runs at once, did.

**Fix.** With no rules, each entity has its own tag.
