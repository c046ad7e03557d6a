# Z7: a dose that was dated ahead had two times

- **Found by:** an independent tester (a model).
- **How it showed:** The chart counted it from its writing. `records`, FHIR and CSV said tomorrow.
- **Cause:** The rule was inside `ReadDose`.
- **Fix:** `drugs.At` has it, and the rule for a fast clock. The chart, searches, exports and the printed papers, which had the same fault, call that.
- **Test:** `TestADoseThatIsDatedAheadHasTheChartsTime`, `TestADoseThatIsDatedAheadIsFoundAtTheChartsTime`.
- **Cost:** None known.
