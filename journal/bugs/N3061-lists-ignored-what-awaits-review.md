# N3061 and N3067: lists vouched for charts whose records awaited review

**Found by** an independent tester (a model), before 0.9.0. After `site-lost` with an early time, a saved allergy, a registration, a discard and a transfusion were held. The board's row lacked the allergy with `may_lack:false`, both bags were plain stock, the report had no chart to check, and an evacuation left the patient out with no warning.

**Cause.** Only a read of one chart asked what awaits review.

**Fix.** Every list carries `cases.InReview`. Rows say `may_lack`, the stock leaves out such a unit, and the loss report lists the charts. An evacuation warns, and names those who are on no board. A referral asks there too. It used to read every held record for each patient, and missed those that the queue had no room for.

**Test.** `TestEveryListKnowsOfWhatAwaitsReview`.

**Cost.** A thief's record keeps a good unit out of `?in_stock` until it is rejected. Each read of a list goes through the held records' charts once more, in memory.
