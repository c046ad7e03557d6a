# W4: merge between files

- **Found by:** an independent tester (a model).
- **How it showed:** The sender merged a tag into an old chart between two files. The receiver had two charts.
- **Cause:** A file named only the surviving wristband.
- **Fix:** It names them all. Charts that share a record with it are merged, unless staff here have parted them. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestTheSendersMergeLeavesOneChartAndItsUndoingIsRaised`, which fails on 0.7.0.
- **Cost:** Each unused wristband that the patient wears is taken at the receiver.
