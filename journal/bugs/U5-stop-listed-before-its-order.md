# U5: after an outage, a stop was listed before its order

**Found by** an independent tester (a model). Two nurses took turns on one chart with no server, and the export listed all of one's records first.

**Cause.** A server stamps phone by phone, and the order ignored edges. Writes also named only the records that the chart's rules weigh them against.

**Fix.** The order lists a record just before the first that depends on it, and a write names the latest unstamped records of its charts. [The design](../causal-order.md) has the options.

**What failed.** The first attempt named each colleague's latest record, and added 76% to a backlog. Naming only the latest of all still added 12%, so the index's coding of edges changed too.

**Tests.** `TestRecordsThatStaffWroteInTurnWithNoServerAreListedInTurn` and `TestARecordIsListedAfterAllThatItsAuthorWasShown`. The independent check holds every export to its edges.

**Cost.** A backlog is about 3% larger. Decoded pages note their edges, so all are decoded once more after the upgrade. Outages that 0.7.0 stored are listed by the edges that they have, so their exports can change order.

## What stays open

**A record between two is lost.** C names only B, and B is destroyed. Whether B had named A, or A came after C, the surviving records are the same. So only more edges can fix it.
That was the first attempt above, which added 76% where 10% is allowed.

**A write follows over 16 records** of which none had seen another. With the limit raised to 180, a write after 17 was in order.
But an edge takes 13 bytes, so from 158 the write's fields are too large to be valid, and near that they leave no room for a server's notes. Release 0.7.0 also takes an event with 17 for malformed. It was not kept.

The two tests in `clinic/shown_known_test.go` are expected to fail.
