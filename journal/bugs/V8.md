# V8: a stop or a lost disk dropped the access log's last entries

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** After a clean stop, 39 of 40 readings and an export were not in the log, which said that it lacked nothing. A lost disk took about 2 s of entries.

**Cause.** A server kept its own entries in memory for a second, or until a term opened, and answered first.

**Fix.** Each entry is put in the store as it is made, so the sync that a read already waited for covers it. Storing at a clean stop would have passed the script, and still lost them in a power cut.
A segment now sets off for the phones at once. Making a read wait for three phones would close the window, and would make care wait. So the log marks that window instead; see [V9](V9.md).

**Tests.** `TestARestartLosesNothingOfTheAccessLog` and `TestTheAccessLogSaysWhenALostServerMayHaveTakenEntries`.

**Cost.** A token's first reading of a chart in 12 hours waits for one sync of the disk.
