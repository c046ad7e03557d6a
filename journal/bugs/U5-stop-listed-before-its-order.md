# U5: after an outage, a stop was listed before its order

**Found by** an independent tester (a model). Two nurses took turns on one chart with no server, and the export listed all of one's records first.

**Cause.** A server stamps phone by phone, and the order ignored edges. Writes also named only the records that the chart's rules weigh them against.

**Fix.** The order lists a record just before the first that depends on it, and a write names the latest unstamped records of its charts. [The design](../causal-order.md) has the options.

**What failed.** The first attempt named each colleague's latest record, and added 76% to a backlog. Naming only the latest of all still added 12%, so the index's coding of edges changed too.

**Tests.** `TestRecordsThatStaffWroteInTurnWithNoServerAreListedInTurn` and `TestARecordIsListedAfterAllThatItsAuthorWasShown`. The independent check holds every export to its edges.

**Cost.** A backlog is about 3% larger. Decoded pages note their edges, so all are decoded once more after the upgrade. Outages that 0.7.0 stored are listed by the edges that they have, so their exports can change order.
