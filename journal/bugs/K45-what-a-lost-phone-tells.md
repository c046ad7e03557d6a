# K45. A lost phone told more than the last day

**Found by** the project's own records.

**It showed** as every wristband of the mission, with its count of records, in the clear on each phone. So were the essential records of those who were in care when its snapshot was made.

**Fix.** Only servers read the counts and the snapshot, so both are now locked with a key that every server derives from the kit (`directory/lock.go`). Parts that 0.5.0 made are still read.

**Not chosen.** Having phones drop the open parts that they have. After an upgrade in the middle of a rebuild, those may be all that says whose records are lost. They go as newer parts cover them, or when the phone retires.

**No fix is possible** for what several phones tell together. Any so many phones must rebuild everything, and after the kit's loss they must do so with no key. That rescue never used the directory.

**Test.** `TestALostPhoneDoesNotNameThoseWhoLeftLongAgo`, `TestALockedSnapshotOpensOnlyWithItsKey`, `TestARunningServerLocksTheDirectoryWithItsKitsKey`.

**Cost.** 41 bytes a part. A server of 0.5.0 cannot read the new parts. A volume's four-byte tags stay open, so whoever can guess a wristband can tell in which pages it has records.
