# U5: after an outage, a stop was listed before its order

**Found by** an independent tester (a model). Two nurses took turns on one chart with no server, and the export listed all of one's records first.

**Cause.** A server stamps phone by phone, and the order ignored edges. Writes also named only the records that the chart's rules weigh them against.

**Fix.** The order lists a record just before the first that depends on it, and a write names the latest unstamped records of its charts. [The design](../causal-order.md) has the options.

**What failed.** The first attempt named each colleague's latest record, and added 76% to a backlog. Naming only the latest of all still added 12%, so the index's coding of edges changed too.

**Tests.** `TestRecordsThatStaffWroteInTurnWithNoServerAreListedInTurn` and `TestARecordIsListedAfterAllThatItsAuthorWasShown`. The independent check holds every export to its edges.

**Cost.** A backlog is about 3% larger. Decoded pages note their edges, so all are decoded once more after the upgrade. Outages that 0.7.0 stored are listed by the edges that they have, so their exports can change order.

## Two cases that it left

**A record between two is lost.** C names only B, and B is destroyed. Whether B had named A, or A came after C, the surviving records are the same. So only more edges can fix it.
That was the first attempt above, which added 76% where 10% is allowed.
So it is a limit of promise 3. C names B, so the chart is marked while B is missing, and an A and a C that disagree are in dispute: `TestAChartIsMarkedWhileTheRecordThatOrdersTwoOthersIsLost`.

**A write follows over 16 records** of which none had seen another: this is fixed. The 16 now bound only the edges that a chart's rules ask for. Every record that no other follows is named as well, and the fields may be 18 KiB in place of 1.
That is room for 1,024 phones that each wrote on one chart unseen, where a hub serves 512. An ordinary write is no larger, since staff who take turns leave one such record.
A first attempt raised only the count, to 180, and ran out of bytes at 158.

A linking record that names the rest needs no larger field. But it would be a record that nobody wrote, in every export, and its loss would be one more lost middle. It was not built.

The test is `TestAWriteFollowsTheRecordsOfManyPhonesThatHadNotSeenEachOthers`.
