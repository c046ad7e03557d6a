# N231. `write-off gap all` missed a term whose opening was lost

**Found by** the simulator, seed 26000210, once it drew closings.

**It showed** as a site that stayed at `gaps`, while the command said that nothing was missing. So the mission could not be closed.

**Cause.** "All" was the terms on the roster. A phone can report entries of a term whose roster is lost.

**Fix.** It takes in every term with known entries.

**Test.** The story `gaps-of-a-term-with-no-opening`.

**Cost.** None.
