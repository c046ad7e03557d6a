# N4102. Scrubs pile up behind a slow one

**Found by** a heap profile of a replacement whose pages each named half a million charts.

**How it showed.** Several scrubs ran at once, each with a page in memory: 468 MB in all.

**Cause.** A scrub began every two seconds, whether or not the last had ended. A slow disk would do the same.

**Fix.** One runs at a time.

**Test.** `TestScrubsDoNotPileUpBehindASlowOne`.
