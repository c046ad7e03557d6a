# N99. A closing with a spare erased shares that together had every record

**Found by** an independent tester (a model). K37's fix caused it.

**It showed** when a phone left its share of a written-off page with the leader, and a late phone left its own with the spare. Each server had half, and both phones were erased.

**Cause.** A phone was released once any server had its symbols, and those pass to no other server.

**Fix.** Only the server that first closed the mission releases such a share. Any other still takes the symbols, and releases the phone if they decode and are archived.

**Test.** `TestOnlyTheServerThatClosedAMissionTakesOverSharesOfWrittenOffPages`.

**Cost.** If that server is lost, such phones wait until it is revoked and the mission is closed again. The symbols that it had taken go with it.
