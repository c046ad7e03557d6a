# A5. Damaged summaries were taken for a full disk

**Found by** a review, by reading. **Fixed.**

**Cause.** A save merges older tables, and so can meet a bad block that no reader wants. Both users of `sorted` took any failed save for a full disk.
Every later save then failed too, and changes piled up in memory. One flag for all three followers stopped the others' early saves as well.

**Fix.** The map remembers damage that a save has met, and gives it to the next read, where both users already start afresh. Each follower has its own flag.

**Test.** `TestDamageThatOnlyASaveMeetsIsGivenToTheNextReader`.
