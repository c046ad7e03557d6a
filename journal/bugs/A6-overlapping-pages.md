# A6. After one rebuild, shares stopped counting for good

**Found by** an independent tester (a model).

**It showed** as `phones_needed` 0, and no new page coded.

**Cause.** A replacement sealed a scrap that lay across the line between two parts of a page, and listed it beside them when they came. Every phone's shares covered its positions without a share of it, so no sum of seals matched.

**Fix.** The catalogue leaves out a part that the others cover between them. Where two needed parts overlap, shares are matched by part and not by position. Nothing is sealed again, so no share is stranded.

**Test.** `TestSharesCountThoughAScrapLiesAcrossTwoParts`.

**Cost.** The scrap stays on the server's disk.
