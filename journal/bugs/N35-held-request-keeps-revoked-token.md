# N35. A held request kept its token's old standing

**Found by** an independent tester (a model).

**It showed** as a whole export, on an old disk, for a token whose revocation every phone held. The fix of K44 had caused it.

**Cause.** The token was checked, and the request then waited for a phone. What the phone brought was not looked at.

**Fix.** The token is checked again after the wait.

**Test.** `TestAnOldDiskServesNoRecordToAnOlderTokenUntilAPhoneHasCome`, which had waited for the phones before it asked.

**Cost.** None.
