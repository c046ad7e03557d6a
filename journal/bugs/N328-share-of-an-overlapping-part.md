# N328. Two phones that were said to be enough could not give a write

**Found by** the simulator, seeds 80014876 and 80022448.

**It showed** after a replacement had sealed a part of a page that shared one position with the next part. A phone had 86 symbols of the one, and 129 of the other.

**Cause.** The promise looked a phone's share up by any position of the block, and took the longest. So it counted 129 for both. A6's fix had mended that in the tally alone.

**Fix.** A share counts for a block only if it covers all of it. The choice of a symbol to sample had the same mistake, and could ask a phone for one that it never had.

**Tests.** The stories `share-of-an-overlapping-part.txt` and `share-that-ends-in-a-part.txt`.

**Cost.** None. While a trim of one such part is on its way, the other's share is not counted.
