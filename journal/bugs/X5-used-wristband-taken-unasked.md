# X5. A used wristband is taken unasked

**Found by** an independent tester (a model). A casualty was recorded on a dead patient's number, and was on no board.

**Cause.** Mass casualty and Register looked only at the phone's own cards.

**Fix.** Both call `checkWristband`, which asks the server if the phone may have missed a patient, and says so if it could not check.

**Test.** `TestAWristbandThatThePhoneNeverMetIsNotTakenForFree`.

**Cost.** Such a phone waits for the server, for up to 3 s. At Mass casualty a failed check is said after the record, so that it adds no press.
