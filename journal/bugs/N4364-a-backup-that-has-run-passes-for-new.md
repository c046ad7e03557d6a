# N4364. Old backups that have run pass for new, and close a damaged disk's gap

**Found by** an independent tester (a model), who tried the fix of N3800. **Open.**

**How it shows.** A stopped server's disk loses a saved allergy, and its export is imported. Every phone is restored from an older backup, run for 3 s with no server, and rescued. That file closes the gap, and the chart says that nothing is missing.

**Cause.** A folder is dated by its files. That shows that it ran after the loss, and not that it was in touch when the server last saved.

**Not fixed.** No fix has been tried. A lead: date a folder by its last word from a server, and have the damaged disk's export give that server's last sign of life in place of the time of reading.

**Test.** `TestAFolderThatHasMetNoServerIsNoNewerForHavingRun` is expected to fail.
