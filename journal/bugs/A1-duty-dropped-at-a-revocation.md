# A1. A phone pruned a safe copy after a server was revoked twice

**Found by** the simulator, seed 38854270. It is also listed as K1.

**It showed** as a safe write that was left on two phones, with no fault to excuse it.

**Cause.** A phone that heard of a server's revocation dropped its duty for the void positions. A second revocation of the same server knew more, and the two are united. The runs came back into the phone's store with no duty, and were pruned at once.

**Fix.** The phone keeps the duty. The server leaves void positions out of the duty that it is told of.

**Test.** `TestAPhoneIsStillBoundToKeepWhatASecondRevocationAllows`, and the story `duty-outlives-a-narrow-revocation.txt`. The seed passes on 0.5.0 with this change alone.

**What failed.** The shrunk schedule no longer failed a few unrelated commits later, so the story is written by hand. It needs a budget that the phone passes only when the runs come back: of seven budgets tried, one showed the bug.
That story drifted too, and came to pass without the fix. It showed the bug with 18 of 40 seeds, and now has one of those. The test was added since it rests on no timing.

**Cost.** None.
