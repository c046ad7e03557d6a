# N281. A phone with a forged run of a written-off position did not erase itself

**Found by** the simulator, seed 81003035. **Fixed.**

**It showed** as a phone that stayed "Not erased yet" at a close.

**Cause.** The phone claimed a body that the archive lacked, and the server refused the run. A phone checks one run at each sync, so it could take days to come to that one.

**Fix.** Once the mission is closed, a phone holds to its seal, at each sync, every whole run that the archive lacks.

**Test.** The story `closing-with-a-forged-run`.

**Cost.** Those reads, on a phone that has anything to hand over.
