# G2. After a revocation, a late stick gave 20 of 220 records

**Found by** an independent tester (a model).

**It showed** even after two more starts with `--kit`. The copy then said `current`, at which the manual allowed deleting the folders that had the rest.

**Cause.** Other servers' private copies were read only at a start, and only if the store was empty or already knew of a revocation. A late stick's shared folder ended the first, and by design lacks the second. G3 and G4 are the same mistake: a copy was read once, at a start, or else only by opening it for writing.

**Fix.** A reader beside the keeper (`usbcopy/reader.go`) looks at every folder of the site on the stick, whenever one appears or changes, and hands the server each run that it lacks. The copy is not `current` until that is done. The kit's secret stays in memory for an hour after a start with it, the console's first run included, which had never passed it on. A folder that cannot be opened has its runs' names in the clear, so `status` can say whether it has anything that the server lacks, and keeps no marks. A stick with any private copy is never written under the shared key.

**Not chosen.** Offering each folder as a mirror. The server would then sync its whole history to a store that cannot be written.

**Tests.** `TestAStickThatComesLateAfterARevocationIsReadWhole`, `TestAServerWithoutTheKitSaysWhichCopyItCannotRead`.

**Cost.** A replacement that is stolen while running, within an hour of its start, has the kit's secret in its memory. Each other folder is opened once for each time that the stick is put in.
