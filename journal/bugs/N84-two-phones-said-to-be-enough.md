# N84. Two phones that were said to be enough could not give a write

**Found by** the simulator, seed 62004744: one of 15,000 schedules on the last code. **Open.**

The cause has not been looked for, so it is not known whether the product or the checker is wrong.

**Test.** `TestThePhonesThatAreSaidToBeEnoughGiveEverySyncedWrite`, which is expected to fail.
