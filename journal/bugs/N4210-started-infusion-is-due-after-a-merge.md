# N4210: an infusion that was started is due, after a merge

**Found by** the judge of clinical truth: seed 970022668. `9dc95739` has it too. **Open.**

**How it shows.** A phone whose clock went back 26 hours orders paracetamol as needed, out of reach, and the patient is discharged. They come back on a new wristband. The API orders an infusion of paracetamol, a dose that names no order starts it, and the two charts are merged. The infusion is then plainly due.

**Cause.** Not traced. The shrunk story needs the earlier order, so the dose may be filed under that one.

**Fix.** None was tried, since it was found in the last minutes of the soak.

**Test.** `TestAStartedInfusionIsNotDueAfterAMerge` plays the shrunk story, and is expected to fail.
