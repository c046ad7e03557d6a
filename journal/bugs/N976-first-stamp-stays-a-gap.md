# N976: after a revocation, one server had a write's first stamp and another did not

**Found by** the simulator, at seed 41025688. Seed 7332339 showed the same sign once, and no longer repeats. **Open.** No record is lost.

**Cause.** A server examines a revoked server's run once. It takes back each entry whose event is already in the history at another position (`Salvager.borneOut`).
If the author sends its write again only afterwards, the first position stays a gap, and the write is listed at its second. The next server examines the run anew, and lists it at its first.

**The fix to try.** The review queue has those entries. When an event that it holds enters the history, seal its entry in place, as an acceptance does. It was not built, for want of time to soak it.

**Test.** `TestStoriesOfKnownBugs`, expected to fail. The story fails on 8 seeds of 40.
