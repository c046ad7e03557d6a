# V1. A rehearsal wrote the history to a locked disk unencrypted

**Found by** an independent tester (a model).

**It showed** as patients' names in `scratch/store`, after a power cut in a rehearsal.

**Cause.** `OpenScratch` opened the files without the encryption that every other store of the folder has.

**Fix.** The scratch store is encrypted under a random key that is only in memory. What a killed rehearsal left is overwritten at the next start, before it is deleted.

**Test.** `TestARehearsalLeavesNothingReadable`.

**What failed, or was set aside.** The disk's own key would have served, but then a later theft of the kit would open the remains in free space.

**Cost.** A rehearsal now encrypts; that was not timed. What finished rehearsals of 0.7.0 left in free space stays there until the disk is wiped.
