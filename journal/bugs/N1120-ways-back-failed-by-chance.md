# N1120: the test of the ways back failed by chance

**Found by** a run on a loaded machine. `TestNoActClosesAWayBack` failed once at the rescue after a closing, with "this phone has not joined a site". Eight more runs passed, four of them on the code before that day's changes to imports.

**Cause, by reading.** The test cuts the power while phones erase themselves. A phone deletes its records, syncs, and then deletes its keys and its folder. One that was killed during the sync still had a folder, so the test gave it to the rescue.

**Fix.** The test takes a folder with only keys for an erased phone. It still requires every record from the others. The product was right to refuse such a folder.

**Left.** A kill between the deletions of two files could still leave a part of a store. That window has no sync in it.

**Since N1173** a rescue passes over such a folder. `TestAPhoneThatLostPowerWhileErasingItselfIsPassedOver` tries a small store after each deletion.
