# N834. A mirror with a full disk hung its report

**Found by** an independent tester (a model). 0.7.0 has it too. **Fixed.**

**It showed** as a `report` that neither answered nor failed until the disk had room.

**Cause.** A report reads the mirror's disk, and first waited with no limit for that to have all that had been sent.

**Fix.** The wait ends once a sync has failed or hung, with the error that names the disk, as on a leader.

**Test.** `TestAMirrorWhoseDiskIsFullSaysSoToAReader`.
