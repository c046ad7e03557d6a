# A rebuild missed the newest checkpoint

**Found by** the simulator, seed 50108310.

**It showed** as a replacement that judged its history by an older checkpoint than a connected phone had.

**Cause.** A phone keeps four. A power cut undid the delete of a fifth, and the server cut the phone's list to the oldest four.

**Fix.** It takes the newest four.

**Test.** `TestTheNewestIsSoughtThoughAPowerCutHasBroughtAnOldOneBack`. The shrunk schedule no longer failed a few commits later.

**Cost.** None.
