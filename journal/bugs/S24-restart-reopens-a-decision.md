# S24: after a restart, a decision seemed not to have been made

**Found by** an independent tester (a model), on 0.8.0. A restarted server listed an accepted record for review again, for up to 2.6 s, while it read its history. In the other case, a record from before a phone's write-off ended that write-off.

**Cause.** The list asked only whether the history had the record. The time of a write-off was only in memory.

**Fix.** While history is still coming, the list leaves out what the roster says is accepted, and no accepted record can be rejected. One whose stamp died with its server is listed again afterwards. The second case had been mended by dating a write-off from its term and its last position. A write-off's record now has its own time too, which a server uses if two clocks agreed on it.

**Tests.** `TestAnAcceptedRecordIsNotListedAgainWhileARestartedServerReadsItsHistory` and `TestAnyServerKnowsThatAWriteCameBeforeItsPhonesWriteOff`. Both failed before.

**Cost.** None.
