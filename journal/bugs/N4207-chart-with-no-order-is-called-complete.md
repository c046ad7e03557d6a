# N4207: a chart with no order in doubt says that nothing is missing while a ward's phone is silent

**Found by** the judge of doses, in seed 940000004, where a server's loss had taken the order. The code before this round's changes has it too. **Open.**

**How it shows.** A phone leaves reach while in use, and records a dose under no order. A colleague's chart lacks that dose, and says that nothing is missing. The form for a dose does warn, for 4 hours.

**Cause.** With a server, a chart names a silent phone only while one of its orders waits for that phone.

**Tried.** Naming the phone whenever the form would warn. That ends the find, but every chart of the ward then says so for 4 hours after a flat battery, even that of a patient who has left.
Three tests demand otherwise, among them `TestAPhoneThatStaysOffCastsNoDoubtOnLaterDoses`. A fix must choose between the two.

**Test.** `TestAChartWithNoOrderIsNotCompleteWhileAPhoneOfItsWardIsSilent` is expected to fail.
