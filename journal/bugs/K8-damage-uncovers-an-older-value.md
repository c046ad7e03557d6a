# K8. Damage could take more than its record, or bring back an older value

**Found in** the project's own records. **Ending:** the first is fixed. The second is open, after an attempt.

## A bad bit in the last write: fixed

**Cause.** The manifest says how much was synced, and was not synced itself. After a power cut, a flaw in the last confirmed write passed for an unfinished one, so the rest of that write was cut off, with no report.

**Fix.** The manifest is synced before a write is confirmed.

**Test.** `TestABadBitInTheLastWriteCostsOneRecordAfterAPowerCut`.

**Cost.** Two syncs for each commit, where there was one, on servers, command-line phones and sticks. A small commit took 0.56 to 1.0 ms against 0.51 to 0.72, in three runs of each on a busy machine. Where the sync is all of the time, as on a slow card, it doubles.

## A destroyed header: open

A key's name is in its record's header, so once that is gone nothing says which key had a newer value.

**The attempt** wrote each replacing put twice. Both copies then lie in one sector, and a lost sector takes both: the test still showed the old value. Keeping them apart would cost a block of padding for each commit, on phones whose whole budget can be 100 kB.

**Not tried.** Hiding every value that might have been replaced. Most replaced records are outbox writes that have since been stamped, and for those the older value is the better outcome: the write is sent again and counts once, where hiding it would lose it.

The damage is reported, and a phone with any damage treats all that it holds as its duty.

**Test.** `TestALostSectorDoesNotUncoverAnOlderValue` is expected to fail.
