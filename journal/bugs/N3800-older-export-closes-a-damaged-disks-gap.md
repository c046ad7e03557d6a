# N3800. An older export could close the gap of a damaged disk's export

**Found by** a review of the fix to N3700. **Fixed.**

**It showed** when a stopped server's disk had lost its last records, and its export was imported. A whole export that reached the last surviving record closed the gap, even if it was made before the lost ones were written.

**Cause.** Nothing says how far the disk went, so no file can show by its positions that it goes as far.

**Fix.** Time can show it. The damaged disk's export says when it was read, and the importing site puts that on its roster. The gap closes only with a file that has a later stamp, or with a rescue for which all but two of the phones were read later. Rescue files now say when they were made.

**The same mistake elsewhere.** A third site that inherited such a gap, or a cut file's, knew nothing of how far the file had gone, and any whole export closed it. It now stays open there until that site has imported the damaged or cut file itself.

**The first fix was not enough.** A tester (a model) closed the gap with the export of a replacement that had one new record and had not heard three phones, and with a rescue from old backups, which were dated by when they were read. An export now says if three phones or more were unheard, and its stamps then count for nothing. A folder is dated by its files, so a backup that is copied again without their times still passes for new. `TestAnExportSaysIfItsServerHadNotHeardThreePhones` and `TestAPhonesFolderIsAsOldAsItsFiles` show those.

**Rejected.** A date on every export: two servers' exports of one history would no longer have the same bytes. Closing only with a later term: a rescue has none.

**Tests.** `TestAnOlderExportDoesNotCloseTheGapOfADamagedDisk`, which failed before, and `TestARescueIsDatedByAllButTwoOfItsSitesPhones`. In `TestAShorterExportDoesNotCloseTheGapOfADamagedDisk`, both exports now have a later stamp, so that only their length differs.

**Cost.** Rescue files have format 6. A rescue that was made before the damaged disk was read must be made again, from phones that have run since, and a rebuilt server's export needs one new record.
