# A merge dropped the later birth or age

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** A girl was guessed to be 18. Her date of birth came on a second wristband, and vanished when that was merged into the first. She was scored as an adult, with no alert.

**Cause.** The fix for S38 took "later" from the order of the fold, which puts the surviving wristband last. It also took any later record for a correction.

**Fix.** `identity/ageorbirth.go` compares the two once, after the fold. Only a change by someone who had seen the other decides. Any other choice goes by time of care, and raises `age` until staff record the age.

**Test.** `TestAnAgeAndABirthAreInDisputeUntilSomebodyHasSeenBoth`. An older case wanted no alert for an age of 37 and a birth in 2019 in one record. It has moved to this test, and wants the alert.

**Cost.** One more kind of alert. A referral that is made during the dispute carries only the value that is shown.
