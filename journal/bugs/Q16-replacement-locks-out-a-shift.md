# Q16. The other shift could not unlock a replacement

**Found by** an independent tester (a model).

**It showed** after a power cut at the change of shift, during an upgrade or after a change of kit.

**Cause.** Only the server that had dealt the keys knew that some phones still lacked them.

**Fix.** That is on the roster, as a `Dealing`. See [the design](../locks-and-dealing.md).

**Test.** `TestTheShiftThatMissedAChangeOfKitUnlocksAReplacement` and `TestAReplacementInAnUpgradeWaitsForTheOtherShift`.

**Cost.** While the wait lasts, the roster gains a record each quarter of an hour at most, and the old keys open a replacement as they did the first server.
