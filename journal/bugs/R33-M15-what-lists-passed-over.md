# R33, M15: what lists passed over

- **Found by:** an independent tester (a model).
- **How it showed:** A death under Notes brought the patient in. `Name,Ward,Nom,Service` joined two people's names. The age "abc" drew no question, a Role column was ignored, and "NKDA" was blank in the `patients` export.
- **Cause:** Only some columns were searched for a death, and only an equal heading showed a second table. Any word passed for an age. The export never asked for a denial.
- **Fix:** A word of death or leaving in any free text is a question, and so are a second heading for a name and an unknown word for an age. A list of staff names the columns that it leaves out, and its roles are used. The export says "none known", by the chart's rule.
- **Test:** `TestAListAsksAboutADeathInAnyColumnAndAboutAWordForAnAge`, `TestNothingInAListOfPhonesIsMisreadInSilence`, `TestThePatientsExportTellsNoAllergiesFromNobodyAsked`.
- **Not chosen, and wrong guesses:** Asking at any second heading for a ward. One table often has both a ward and a department.
- **Cost:** "Mother died" is asked about too. A death in other words than those listed is still missed.
