# E13: `records` gave other drugs, no blood records, and skipped a merged patient

- **Found by:** an independent tester (a model).
- **How it showed:** `magnesium sulfate` found magnesium hydroxide. A carer's receipts and handovers were left out. A merge between two parts lost 200 of 14,000 doses.
- **Cause:** The question went through `drugKey`, which drops a salt. Only patients were indexed. Parts were cut by a family's lowest key, which a merge lowers.
- **Fix:** Every word of the question must be found. Donations are indexed too. Parts are cut by the wristband or donation that a record was written on, which nothing changes.
- **Test:** `records_test.go` in `service/api`.
- **Cost:** `morphine sulfate` no longer finds plain Morphine. The index also folds each donation, and a family of many wristbands is folded once for each 32. `next` has another form, and `progress` counts wristbands and donations.
