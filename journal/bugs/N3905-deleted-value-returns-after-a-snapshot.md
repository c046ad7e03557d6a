# N3905. A deleted key's old value could come back on a server's disk

**Found by** repeating `TestASnapshotGivesWhatAWholeReplayWouldAfterAnyPowerCut`, which failed about one run in ninety on a busy machine. **Fixed.** Only servers' stores use snapshots, and 0.8.0 has the same code.

**It showed** as a key that a whole replay of the log had, with a value from before two deletes, and that a start from the snapshot rightly lacked.

**Cause.** A key is put, deleted and put again. Compaction drops the tombstone, and notes in memory that the key's next tombstone must reach back to the first value.
A start from an older snapshot lacked that note. So the next tombstone was dropped too early, and the first value was the key's last record.

**Fix.** If a snapshot's segments have been compacted since, every key's next tombstone reaches back as far as any of theirs did.

**Test.** `TestAStartFromASnapshotKeepsTheDutyOfACompactedTombstone` failed before. The test that found it failed 4 runs of 361 before, and none of 1,186 after.

**Cost.** After such a start, some tombstones are kept for longer.
