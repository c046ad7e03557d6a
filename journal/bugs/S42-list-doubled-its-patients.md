# A list without its leading zeros doubled every patient

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A spreadsheet turned 001001 into 1001, and each row got a second chart. So did a row whose wristband had been mended.

**Cause.** A row was compared only with the chart of its own wristband.

**Fix.** `patientlist/lookalikes.go` asks about a new wristband that differs from a chart's only by zeros, unless the names are unlike. It also asks if a patient in care has a like name and the same bed, date of birth, or ward and age. Two wristbands that are both in the list are two patients.

**Test.** `TestAListAsksAboutARowThatMayBeAPatientWhoIsHere`.

**Cost.** An import reads the board once, and looks up each new wristband's other spellings. On a busy machine, three lists of 4,000 rows took 3.5, 5.6 and 6.1 s, against 2.4, 3.4 and 3.7 s. It does not ask about a mended wristband whose row has no name, or whose patient has left.
