# N976: after a revocation, one server had a write's first stamp and another did not

**Found by** the simulator, at seed 41025688. Seed 7332339 showed the same sign once, and no longer repeats. No record was lost.

**Cause.** A server examines a revoked server's run once. It takes back each entry whose event is already in the history at another position (`Salvager.borneOut`).
If the author sends its write again only afterwards, the first position stays a gap, and the write is listed at its second. The next server examines the run anew, and lists it at its first.

**Fix.** The review queue has those entries. Each second it looks for any whose event has entered the history, and the server seals those in place, by the same test.

**Test.** The story `first-stamp-is-borne-out-later`, on 40 seeds. It failed on 10 of 80 before, and on none after.

**Cost.** For up to a second the write is listed at its later place.
