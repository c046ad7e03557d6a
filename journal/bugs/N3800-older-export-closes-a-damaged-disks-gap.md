# N3800. An older export can close the gap of a damaged disk's export (open)

**Found by** a review of the fix to N3700.

**It shows** when a stopped server's disk has lost its last records, and its export is imported. A whole export that reaches the last surviving record closes the gap, even if it was made before the lost ones were written.

**Cause.** Nothing says how far the disk went, so no file can show that it goes as far.

**Considered.** Closing the gap only with an export of a later term. A rescue from the phones has none, so the usual remedy would leave every chart in doubt for good. An export that stops short of the surviving records no longer closes it.

**Test.** `TestAnOlderExportDoesNotCloseTheGapOfADamagedDisk`, which is expected to fail.
