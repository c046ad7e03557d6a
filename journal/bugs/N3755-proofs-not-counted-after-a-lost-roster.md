# N3755: a write stayed local though four phones had proved that they held it

**Found by** the simulator, with seed 907. An author started with a damaged roster, and so could not count its holders' proofs. The roster came back, and with no server the write was never shown as copied again. Nothing was lost.

**Cause.** Copies were counted at a start and at each new proof. Every holder's proof was already there, so none was asked for.

**Fix.** They are counted again when the roster changes.

**Test.** The story `proofs-outlive-a-lost-roster.txt`.

**Wrong guess.** It fails in nearly N971's words, on nearly full phones.
