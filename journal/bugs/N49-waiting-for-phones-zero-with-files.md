# N49. `waiting_for_phones` was 0 where the shares had come in files

**Found by** an independent tester (a model).

**It showed** with one handover file in and 600 records missing, which one more phone brought back.

**Cause.** The number went by the shares of connected phones alone, and C10's fix dropped a shortfall that none of them had a share of.

**Fix.** With no such phone, it goes by the shares that the server has.

**Test.** `TestThePhonesThatAFilesSharesWaitForAreCounted`.

**Cost.** None.
