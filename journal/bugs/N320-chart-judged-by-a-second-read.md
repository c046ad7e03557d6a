# N320. A chart said `whole` without an allergy, because a later read judged it

**Found by** an independent tester (a model). **Fixed.**

**It showed** in a rebuild, for a patient whose unit of blood was also recorded under another wristband. The chart had the records from before a phone's outbox came, and the standing from after.

**Cause.** The fold reads that patient's chain again, to see whether the unit's recipients are merged. Each read took a new turn on the server's thread, and the last one gave the standing and the fingerprint.

**Fix.** One fold takes each chain once, and reads it again as it was then. Different chains are still taken at different moments, so a chart now has the earliest `as_of` of them, and every phone and exception that any names.

**Elsewhere.** Lists, questions, reports, exports, imports of lists and the commands each read from one snapshot.

**Tests.** `TestAChartIsJudgedByTheReadThatGaveItsRecords`, `TestAChartOfSeveralChainsSpeaksAsOfItsEarliestRead`.

**Cost.** None.
