# N3758: refused offers kept an author from asking who had its write

**Found by** the simulator, with seed 920378. Nothing is lost. With no server and nearly full phones, a write that two holders had stayed local, since one's proof had been lost.

**Cause.** An author asks every phone what it has ([N970](N970-copies-whose-proofs-were-lost.md)) after three seconds with no progress and no live parcel in flight. With several hubs, one refused offer followed another more often than that.

**Fix.** Time with a parcel in flight is left out of the count, and no longer starts it again.

**Test.** The story `copies-are-recalled-between-refusals`, which failed on 4 seeds of about 290 before. Those four now pass.

**Cost.** Such an author sends one small question every ten seconds, until each phone has answered.
