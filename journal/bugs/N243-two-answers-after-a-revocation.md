# N243. Two servers disagreed on a saved write after a revocation

**Found by** the simulator, seed 73001404: one of 10,000 schedules.

**It showed** when a blank server that had heard one phone revoked its predecessor, which had sealed a short page of an earlier server's term. The revocation allowed the first of the page's two entries.
One server then held that saved write for review, and listed it as missing. Another had it in the history.

**Cause.** The salvager judged an excluded run by stretches of bodies, and dropped a whole stretch that reached past the revocation. In the revoked server's own terms the void positions cut the stretch first.
In another server's term nothing is void, so nothing did. The second server decoded the essentials alone, whose stretch ended in time.

**A wrong guess.** The story first failed at the commit that fixed N163. That only changed which form of the page came first.

**Fix.** Each entry is judged alone, as a rescue with no kit already did.

**Tests.** `TestTheValidStartOfAPageThatARevokedServerSealedForAnotherIsSalvaged`, and the story `two-answers-after-a-revocation.txt`.

**Cost.** None.
