# N1015: `/healthz` passed a server that could read nothing

**Found by** an independent tester (a model). With every read failing, the server reloaded every 5 s and saved none of 35 writes. A hung sync took 15 s to show, where the manual says 5.

**Cause.** Health went only by failed syncs, by syncs that had hung for 15 s, and by long turns.

**Fix.** Three records that fail for the first time within 30 s are a fault of the disk. One bad sector is not, since the server gets its records elsewhere. A sync is a fault after 5 s.

**Wrong guess.** "No read has succeeded since" looked simpler, but the store answers many reads from memory.

**Test.** `TestADiskThatFailsNewReadsIsAFaultAndOneBadRecordIsNot`.
