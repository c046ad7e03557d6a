# N3823: a transfused bag was plain stock while its use awaited review under a short label

**Found by** an independent tester (a model).

**How it showed.** `W123425123456-E0336V00` was transfused as `W123425123456`, and `WBB-014-RC` as `WBB-014`. After `site-lost` held those records, both bags were in `blood?in_stock` with `may_lack:false`, and each chart said that nothing was missing. The loss report named only the short labels.

**Cause.** A held record was matched to a chart by its exact label, in two places. The fold takes a short or mistyped label for its bag, but it never sees a held record, so that label was among no bag's chains.

**Fix.** `clinic.HeldCharts` is the one rule, for lists, charts and forms. A held record bears on every label of its donation number, and on a site's own label with a code added or left out. The loss report names each bag that the stock leaves out.

**Test.** `TestABagIsInDoubtWhileARecordAwaitsReviewUnderAnotherLabelForIt`, `TestATransfusionIsWarnedOfWhileARecordOfItsUnitAwaitsReview`.

**Cost.** A held record under an ISBT 128 number keeps every product of that donation out of `?in_stock` until it is decided. The loss report reads the stock twice.
