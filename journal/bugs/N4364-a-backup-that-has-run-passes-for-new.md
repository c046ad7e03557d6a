# N4364. Old backups that have run pass for new, and close a damaged disk's gap

**Found by** an independent tester (a model), who tried the fix of N3800. **Fixed.**

**How it shows.** A stopped server's disk loses a saved allergy, and its export is imported. Every phone is restored from an older backup, run for 3 s with no server, and rescued. That file closes the gap, and the chart says that nothing is missing.

**Cause.** A folder is dated by its files. That shows that it ran after the loss, and not that it was in touch when the server last saved.

**Fix.** No file closes that gap. Rescues and folders are no longer dated. A later file still brings its records.

This was the third rule for closing it, and the third to be wrong. The others that were weighed fail for one reason: a phone that was restored looks like one that was turned off.

| Option | Why not |
| --- | --- |
| Date a phone by its last sync | Restored phones that then meet a blank replacement pass for new again. |
| Compare its last word from the damaged server with that server's last sign of life | All but two phones must have been connected as it died, which at a site with shifts never happens. |
| Close only if the rescue goes further than the disk | A backup can have some of the lost records, and not the last. |

**Test.** `TestNoRescueClosesTheGapOfADamagedDisk`, which failed before.

**Cost.** A site that imports a damaged disk's export keeps its exception even after a rescue that does have everything, and `except` says why. To avoid that, rebuild from the phones, or import their rescue alone.
