# D18: the summary split a drug in two, and gave the dead a next dose

- **Found by:** an independent tester (a model).
- **How it showed:** "Morphine sulfate" and "Morphine" each had a last dose. An allergy lost its severity, a dead patient had "next due", and a struck operation kept its addendum.
- **Cause:** The paper grouped doses by a rule of its own. The rest was never asked of the fold.
- **Fix:** The fold gives the courses, ends a dead patient's orders, and drops such addenda. The paper prints the severity.
- **Test:** `TestThePaperHasEachDrugOnceAndNothingDueForTheDead`, `TestAStruckOperationTakesItsAddenda`, `web/test/stays.test.js`.
- **Cost:** None.
