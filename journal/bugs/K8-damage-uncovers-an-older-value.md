# K8. Damage could take more than its record, or bring back an older value

**Found in** the project's own records. **Ending:** both are fixed.

## A bad bit in the last write: fixed

**Cause.** The manifest says how much was synced, and was not synced itself. After a power cut, a flaw in the last confirmed write passed for an unfinished one, so the rest of that write was cut off, with no report.

**Fix.** The manifest is synced before a write is confirmed.

**Test.** `TestABadBitInTheLastWriteCostsOneRecordAfterAPowerCut`.

**Cost.** Two syncs for each commit, where there was one, on servers, command-line phones and sticks. A small commit took 0.56 to 1.0 ms against 0.51 to 0.72, in three runs of each on a busy machine. Where the sync is all of the time, as on a slow card, it doubles.

## A destroyed header: fixed

**Cause.** A key's name is in its record's header, so once that was gone nothing said which key had a newer value.

**What failed first.** Writing each replacing put twice. Both copies lie in one sector, and a lost sector takes both.

**Fix.** The manifest is another file, and is synced with each write already. It now lists the checksum of the newest value of each key that has had an older one. If the log has a hole, a key whose value does not match is treated as one whose value was damaged: it is reported, and missing.

A log that only ends early is left alone. It is the folder as it once was, and a copy of a folder in use often looks so.

**Three of a phone's records still fall back, by choice,** since to hide them would lose more. An outbox write is sent again and counts once. The identity has the phone's only key. The state has the boots by which it is known, and after any damage its duty is taken to be all that it holds.

**Tests.** `TestALostSectorDoesNotUncoverAnOlderValue`, and the others of `lastvalue_test.go`.

**Cost.** 12 bytes in the manifest for each such key, which on a server is about two for each phone. Each value is summed once more when it is stored or opened. Earlier releases ignore the list.

**Not possible.** If the manifest is destroyed too, nothing on the disk knows of the newer value. The damage is reported.
