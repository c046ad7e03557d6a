# N93. Undoing a merge started a stopped order again

**Found by** an independent tester (a model).

**Cause.** From the board, a stop is written on the wristband that stays. Stops and corrections went back with their records when a split was undone, and not when a merge was.

**Fix.** A stop goes back then too. It raises `unsorted`, since it may have been meant for the other patient.

**Wrong guess.** That every correction should go back. One counts only on the charts that it names, and the app names its target's.

**Test.** `TestUndoingAMergeLosesNoStop`.

**Cost.** Sort lists no stop, as none can be moved. Recording it with nothing ticked settles the alert.
