# N3831: a phone that had lost its date gave no warning of expired blood

**Found by** a review of the old scripts of 0.7.0. The script judged only the hazard that is raised afterwards, so it still passed. 0.8.0 warned.

**Cause.** When all forms got one check, its time came from the page, so that a second press draws the same findings. With no server and a reset clock, the page says 1970.

**Fix.** If the clock is set back, the check uses the time of the last sync, which is just as steady. That holds for every form.

**Test.** `TestAFormWarnsOfExpiredBloodThoughItsPhoneHasLostTheDate`.
