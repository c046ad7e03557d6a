# N329. A chart with two spellings showed an old triage as current

**Found by** an independent tester (a model), whose checker saw a chart and the export disagree.

**It showed** after `review accept` put an old note of a phone into the history. That phone had since written green on `P-1`, and then red on `p1`. The chart said green, with no alert.
A merged chart was out of order in the same way, with needless disputes.

**Cause.** An event that is stamped after a later one of its phone is listed before that one. Chains were woven by position all the same, so the note's late position held back all of its chain.

**Fix.** An entry that the site's order moves now carries its place, and the fold compares places. An app knows only each chain's own order, so it infers the places from that, and puts one boot's writes in the order of their counters.

**Test.** `TestARecordThatWasStampedLateKeepsItsPlaceAmongTwoSpellings`.

**Cost.** Stored charts with several chains and such an event can read differently.

**On an app** it went on, for an event that is the last of its chain and whose phone had restarted since. [N410](N410-app-never-asked-where-a-late-record-goes.md)'s fix has the server tell it.

**The rest.** An app that had the event from a sync, and had not reached a server since, listed it last. The server now notes on such an event where it goes: see [the design](../imports-keep-their-order.md).
The tests are `TestALateRecordThatIsAloneInItsChartSaysWhereItGoes` and `TestAnAppPlacesALateRecordThatIsAloneInItsChain`.

## What 0.6.0 stamped

Such an event has no note. But the link of its phone's next boot may be on another chain of the same chart, and the fold now follows that (`record/listed.go`). The old expected failure is now a case of the first test above.

**It cannot be fixed where the link is on a chart that the app lacks.** A phone wrote yellow, restarted and wrote green and red, and the yellow was stamped late. Or it wrote green and red, restarted and wrote yellow.
With a clock to match, and the links on other charts, the app has the same entries in both until it reaches a server. It has an alert only if the yellow is the earlier by its clock.
So it is a limit of promise 3, and `TestAnAppRaisesALateRecordThatRelease060Stamped` holds the alert.
