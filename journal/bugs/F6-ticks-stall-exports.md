# F6: one long list of ticks stalled every export

- **Found by:** an independent tester (a model).
- **How it showed:** A registration with 260,000 `report_items` kept CSV and FHIR busy for good, corrected or not.
- **Cause:** Each tick was compared with all before it, to drop repeats, whenever the record was put in words.
- **Fix:** Repeats are found in a map, in a record and in a stay.
- **Test:** `TestNoFoldGrowsWithTheSquareOfItsChart`.
- **Cost:** None.
