# U5: after an outage, a stop was listed before its order

**Found by** an independent tester (a model). Two nurses took turns on one chart with no server, and the export listed all of one's records first.

**Cause.** A server stamps phone by phone, and the order ignored edges. Writes also named only the records that the chart's rules weigh them against.

**Fix.** The order lists a record just before the first that depends on it. Positions do not change. A write on a patient names each boot's latest unstamped record.
Stamping in causal order was not built: a phone may come days late, and no write may wait for it.

**Test.** `TestARecordIsListedAfterAllThatItsAuthorWasShown`.

**Cost.** Decoded pages now note their edges, so all are decoded once more after the upgrade. An outage's edges stay in memory, and are walked again whenever a named record arrives. Neither was measured.
