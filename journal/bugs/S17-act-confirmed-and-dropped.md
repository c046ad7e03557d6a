# S17: an act was confirmed, and nothing was recorded

**Found by** an independent tester (a model), on 0.8.0. A replacement had heard only the night shift. `revoke phone amal` printed "Revoked", and her stolen phone, which had been enrolled again by day, went on saving doses. A role, a ward, a write-off and `carers add` were undone in the same way.

**Cause.** A server recorded nothing for an act that its roster showed to be so already, and turned a name into a phone at once. Both are right only if the roster is complete.

**Fix.** Every such act is recorded, with the name that was given. The roster applies it to each enrolment of that name which the server had not heard of, unless that is surely later. So it does for a name that only an unused slip had, as on an old disk. A write-off that missed a phone is listed, and the phone is still awaited. A carer who is listed again is recorded by name, and keeps the newest PIN. [The design](../acts-that-cross.md) has the options.

**Tests.** `TestAnActThatSeemsToChangeNothingOverrulesOneThatItsServerMissed`, `TestAnActBindsAPhoneOfItsNameThatItsServerHadNotHeardOf`, `TestRevokingASlipOnAnOldDiskShutsOutThePhoneThatUsedIt` and `TestAWriteOffThatMissedAPhoneOfItsNameIsListed` failed before. `TestARevocationSparesAPhoneThatWasEnrolledAfterIt` guards the other side.

**Cost.** A repeated act is now a record, and is pending until three phones hold it. Loading an unchanged list of carers adds their names to the roster again.
