# Z12: totals and headings became phones and carers

- **Found by:** an independent tester (a model).
- **How it showed:** "Total", "#N/A" and "Nom complet" were taken for people.
- **Cause:** Only the list of patients knew totals and failed formulas.
- **Fix:** `sheet` knows them for every list, and the line is named. More headings are known.
- **Test:** `TestNothingInAListOfPhonesIsMisreadInSilence`, `TestAListOfCarersIsReadOrTheCauseIsNamed`.
- **Cost:** A lone heading in words that are not known still cannot be told from a name.
