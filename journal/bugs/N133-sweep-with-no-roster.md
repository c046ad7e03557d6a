# N133. A phone that had lost its roster passed its spoiled shares as sound

**Found by** the simulator, seed 1560.

**It showed** as "any 2 phones are enough", when one of the two had spoiled shares that it had been able to find for 12 s.

**Cause.** A phone holds every share to its proof once after each start. With the signer's key gone from its roster, nothing shows that a share is wrong, so it passed. The roster came back within a second, but only the scrub looked again, at one share a sync.

**Fix.** A share whose signer is not known is swept again when the roster grows.

**Test.** The story `shares-spoiled-with-the-roster`.

**Cost.** A share that fails is read twice.
