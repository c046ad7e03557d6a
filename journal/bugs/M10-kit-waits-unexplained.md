# M10. Waits about the kit were not explained

**Found by** a review.

**It showed** as a replacement of a replaced kit that waited with no word in the console, and a roll call that was called a rebuild.

**Cause.** The guess at a wrong kit went only to the log, and did not mention a replaced one.

**Fix.** It is among the status's warnings. The last step's wait names the roll call, and says what ends it.

**Test.** A step of `TestAChangedKitRebuildsTheSiteAndTheOldOneMakesNoServer`.

**What failed, or was set aside.** The console still cannot test the new kit's page before the old kit ends. `kit check` without `--data` finds its typing mistakes.

**Cost.** None.
