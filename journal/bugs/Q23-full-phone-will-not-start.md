# A full phone did not start after the upgrade

**Found by.** An independent tester (a model).

**How it showed.** A phone of 0.6.0 with 20 unsent writes and a full disk exited at once.

**Cause.** Its first encrypted start gave up if it could not save a fresh key.

**Fix.** It starts with the key in memory. Its store acts as a full one until the key is saved, which is tried again in the background. Merely ignoring the error would store records under a key that dies with the process, as soon as there was room.

**Test.** `TestAPhoneWithNoRoomForItsFirstKeyStartsAndStoresNothingUnderIt`.

**Cost.** A key that cannot be saved for some other reason shows as a full disk.
