# N4525. A file took up a letter to another hospital

**Found by** an independent tester (a model), who tried the fix of N4360.

**How it showed.** Staff referred a patient to City, and the operator then made a file for the eye hospital. It had City's reason and contact, and the chart still had City as its only referral. Making a file again with no place recorded a referral to nowhere.

**Cause.** A file filled its letter from the staff's whatever its place, and the staff's referral stood for a file to anywhere.

**Fix.** A file to another place takes only the sender's contact, and is recorded. One that names no place is not, while a referral stands. Two names are of one place if one begins with the other's words, in any case.

**Tests.** `TestAFileTakesNoLetterToAnotherHospital`, `TestAPacksLetterReplacesNoPatientsOwn` and `TestASecondFileToAnotherHospitalIsRecorded`.

**Cost.** An evacuation to another place carries no patient's own reason in its letter. A file that names no place still takes the staff's last letter, and the chart records what that file says.
