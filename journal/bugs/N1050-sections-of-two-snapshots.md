# N1050. A phone with sections of two snapshots never retired

**Found by** the simulator, in a story that R14's fix had changed. The mission was closed, and one phone did not erase itself.

**Cause.** A store may bring deleted records back at a restart. The phone then had sections of two snapshots, and reported them all under one's name.
A retirement waits for the sections that the server has not seen. The server asked for those every second, and the phone had none of that name to give.

**Wrong guess.** That the server had thrown the answer away, as signed by a server that it did not know.

**Fix.** A phone reports only its newest snapshot's sections. The others go when it is next sent a section.

**Tests.** `TestAStoreNamesOneSnapshotThoughItsDiskHasSectionsOfTwo` fails without the fix, and so did `TestChartsServedEarlyAfterALongPast/2`.
