# N252. Entries that had been vouched for could be absent with no gap

**Found by** a review, in an attempt at K42.

**It showed**, in a test, as `caught-up` with nothing missing. The server had two entries of a page, and its roster vouched for three. A forged start of a page was then shown with no gap beside it.

**Cause.** The extent took in the roster's write-offs and lost ends, and not its vouchings. Phones drop a revoked server's checkpoints, so nothing else need say how far its term came.

**Fix.** It takes in those too.

**Test.** `TestWhatWasVouchedForIsMissingUntilItComes`.

**Cost.** None.
