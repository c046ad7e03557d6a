# N423. Handover files did not give back a valid record whose shares a revoked server had made

**Found by** the simulator, seed 98000264. **Fixed.**

**It showed** in a rebuild from files alone. A large body stayed listed as missing, though nine files had twice the symbols that it needed. The same phones gave it back when they connected.

**Cause.** The body was validly sealed. But the server had made six of its shares later, in a term that its revocation made void, so their proofs no longer held. Such shares went only to review, which decoded them, found a run that is not excluded, and dropped it. The other three were too few.

**Fix.** A file's share whose proof fails is always piled up as a last resort, unless its positions are void. Review still gets it too. What it decodes to is believed only under a valid seal, as before.

**Test.** The story `files-with-a-revoked-servers-shares`.

**Cost.** Such shares are decoded twice. `receive` still counts them as `excluded`, and they wait for other files only in memory, so after a restart their files must be given again.
