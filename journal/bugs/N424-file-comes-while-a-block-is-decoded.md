# N424. A server could crash if a handover file came while a block was being decoded

**Found by** the story of [N423](N423-revoked-servers-shares-in-files.md), on the first try of its fix. **Fixed.**

**It showed** as a panic in the simulator. Before that fix it needed files with enough spoiled shares of one block, and one more file during the decoding.

**Cause.** A block that has decoded is discarded with its shares, but those from files whose proofs had failed were left on it. With a new one among them it still seemed worth a try, so it stayed in the list of full blocks when it was gone.

**Fix.** They are discarded too.

**Test.** `TestABlockThatDecodesIsNotTriedAgainForAFileThatCameMeanwhile`.

**Cost.** None.
