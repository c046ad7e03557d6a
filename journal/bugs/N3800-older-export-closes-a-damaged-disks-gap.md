# N3800. An older export could close the gap of a damaged disk's export

**Found by** a review of the fix to N3700. **Fixed.**

**It showed** when a stopped server's disk had lost its last records, and its export was imported. A whole export that reached the last surviving record closed the gap, even if it was made before the lost ones were written.

**Cause.** Nothing says how far the disk went, so no file can show by its positions that it goes as far.

**Fix.** The damaged disk's export says when it was read, and the importing site puts that on its roster. The gap closes only with a rescue for which all but two of the phones have run since then, so that one of them has each saved record. Rescue files now say when they were made, and a folder is dated by its files.

**The same mistake elsewhere.** A third site that inherited such a gap, or a cut file's, knew nothing of how far the file had gone, and any whole export closed it. It now stays open there until that site has imported the damaged or cut file itself.

**What failed.** At first a server's export with a later stamp closed the gap too, and a folder was dated by when it was read. A tester (a model) closed it falsely with a replacement that had not heard three phones, and with old backups. Next, an export said how many phones were unheard. Two exports of one history then had different bytes, which the test of the USB copy caught.

**Tests.** `TestAnOlderExportDoesNotCloseTheGapOfADamagedDisk`, which failed before, `TestARescueIsDatedByAllButTwoOfItsSitesPhones` and `TestAPhonesFolderIsAsOldAsItsFiles`. In `TestAShorterExportDoesNotCloseTheGapOfADamagedDisk`, both files are now later rescues, so that only their length differs.

**Since then.** The dating of rescues has been taken out, with its tests: see [N4364](N4364-a-backup-that-has-run-passes-for-new.md).

**Cost.** Rescue files have format 6. No server's export closes such a gap, even one that has everything, so rebuild a site before you import it elsewhere. A backup that is copied again without its files' times passes for new.
