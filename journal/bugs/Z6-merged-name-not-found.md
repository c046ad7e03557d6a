# Z6: a merged patient's other name found nobody

- **Found by:** an independent tester (a model).
- **How it showed:** The app found her by either name, and the API by one.
- **Cause:** The index had only the name that the merged chart shows.
- **Fix:** It has each wristband's `Naming`, from which the app's cards are made too.
- **Test:** `TestAMergedPatientIsFoundByEitherName`.
- **Cost:** None known.
