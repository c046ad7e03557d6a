# F2. A backlog of photos killed the replacement

**Found by** an independent tester (a model).

**It showed** in about half of the runs with 3,240 photos of 300 kB from 60 phones.

**Cause.** While outboxes come, no pages are made, and the ledger moved stamped entries out of memory only beyond 100,000 of them, whatever their size.

**Fix.** Each time that a page is begun, the ledger files all finished pages but the newest 32 MiB. It is the fix of F3 too.

**That was not enough.** At four times the script's size, on a busy disk, one run in two was still killed: photos came in faster than the disk took them. The server now asks phones for nothing more while 48 MiB wait for a sync, or 128 MiB of pages wait to be filed.

**Tests.** `TestStampedPagesLeaveMemoryByTheirBytes`, `TestNoBacklogIsAskedForWhileTheDiskIsBehind`, `TestALedgerIsOverfullUntilItsPagesAreFiled`.

**Cost.** Those pages are written to the file cache twice, and read back to be sealed. The script's server peaks at about 700 MiB, of which a profile shows 325 MB live: a few pages of 24 MiB for each worker.
