# N22: a split missed an allergy that was stamped before it

- **Found by:** an independent tester (a model).
- **How it showed:** In an outage one nurse split a girl off a wristband, and another recorded her allergy on it. The second reconnected first. The man had the allergy, with no alert.
- **Cause:** Only records after the split in history were doubted.
- **Fix:** So are earlier ones that the split's author had not seen.
- **Test:** `TestASplitDoubtsWhatItsAuthorHadNotSeen`.
- **Cost:** A split from a chart that lacked records raises `unsorted` once they come. An outside system's split still doubts only what follows it.
