# N761. Fluids in capitals are left out of the balance

**Found by** the judge of clinical truth, on its first run in capitals. A record of the kind `FLUID_BALANCE` counted for nothing, with no mark.

**Cause.** Only the kinds that the chart's fold knows were read whatever their case. Fluids and laboratory panels are the flowsheet's.

**Fix.** `KindOf` reads those two as well. Adding them to `KnownKinds` was not tried, since that also decides what phones keep.

**Test.** `TestEveryAnswerIsRightOrVisiblyInDoubt`.
