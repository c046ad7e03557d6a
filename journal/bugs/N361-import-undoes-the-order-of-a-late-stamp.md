# N361. An import over lost pages undid the order of a record that was stamped late

**Found by** an independent tester (a model), in [N183](N183-own-export-undoes-later-care.md)'s fix. **Fixed.**

**It showed** when a phone's green and ward B were accepted from review after its red and ward C. The chart rightly said red and C.
Once those pages were lost and imported with `--as-new`, it said green and B, with no alert. So did a further site.

**Cause.** The former position was taken for the former place. A late stamp goes ahead of its position, by its phone's counters and the links between its starts, and an import has no links.

**Fix.** `event/formerplaces.go` works the places out again, for a chart and for a further import. Within one start the counters decide, and a link that is still stored counts.
Across a lost link, the order of the import decides where the clock agrees with it. The file's order alone will not do, since an older file may be imported after a newer.
A further import also no longer sends such lines too early, when it meets a late stamp that was not lost.

**Tests.** `TestARecordThatWasStampedLateKeepsItsPlaceOnceALostStretchIsImported` and the two after it, and `TestAnImportSendsARecordThatWasStampedLateWhereItWasListed`.

**Cost.** An import of a file with `formerly_at` reads it four times, and holds a few hundred bytes for each line.

## N362

The phone restarted between the two records, the later one's page is lost, and one import does not bring both. The link is gone, and only the clock says that the other was first.
The chart goes by position. The same holds if both are imported, but the clock was set back between them.

**Tried.** We took the clock's word where the later record had also seen more. On the real system it had seen less. And a `seen` names only a term's last stretch,
so a phone whose clock was reset would have had its newest record moved before its oldest. A fix needs the import to store the place that the file shows, and an event has no field free for it.

**It now has an alert** (`clinic/restarts.go`), if the record has the last word on the triage, the place, a sign, the complaint or the alias. It must have been stamped after the other, not have seen it,
and be the earlier by its clock or by the import's order. The tests are `TestALateRecordIsNeverCurrentWithNoAlertOnceALostStretchIsImported` and the one after it.
There is none if the clock was set back and one import did not bring both, since nothing is left to go by. Nor is there for drug orders or a unit's custody.

**Cost.** The alert is needless if a phone's clock went back at a restart, it had seen nothing since its earlier record, and the two were stamped apart.

**Fixed** for every export made after 0.6.0: it has the link, and the import keeps it. See [the design](../imports-keep-their-order.md), which also replaced `formerplaces.go`.
The test is `TestALateRecordKeepsItsPlaceWhenItsSuccessorIsImportedAgain`.
