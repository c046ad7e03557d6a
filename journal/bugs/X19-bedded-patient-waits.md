# X19. A patient in a bed waits for one

**Found by** an independent tester (a model). A casualty in a bed of an overflow tent with no phone was also under Waiting for a bed.

**Cause.** The queue looked only at the place that is kept for a patient who is away. That was the gate, which has no bed.

**Fix.** The queue and the count of beds share `ownBed`.

**Test.** `TestAPatientInABedOfAWardWithNoPhoneWaitsForNone`.
