# N315. Until a gap is written off, an order whose dose is in it is still due on the boards

**Found by** a review of N236's fix, in the code. **Open.** The chart says that records are missing, and the API's early chart has `doses_unknown`.

**Cause.** The fold doubts orders only for positions that are written off.

**No fix was tried.** Every rebuild has gaps for a while, so doubting those would raise `lost` across the site at each. The fold would have to be told when the wait is over, on phones too.

**Test.** `TestAnOrderWhoseDoseIsMissingIsNotSaidToBeDueBeforeAWriteOff`, which is expected to fail.
