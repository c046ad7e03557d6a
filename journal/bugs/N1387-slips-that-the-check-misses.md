# N1387: slips that a form's check misses

**Found by** typing orders as prescribers do. **Fixed.** A language model chose the word lists and the amounts, and no clinician has reviewed them.

First:

- A FHIR dosage's text with a condition, or with another amount than `doseQuantity`, is not understood. Refusing every unknown word would raise an alert on "until afebrile" and "hold if SBP < 100", so only a word such as "if" counts, and not after one such as "hold".
- "50 000 units", mEq of three salts, and an amount in the drug's name are compared with the formulary. mEq is not in the table of units, since a stored row named "KCl 20 mEq" would then no longer parse.
- A schedule is compared with a day's total, for 15 drugs. One multiple of the single dose for all drugs would ask about hourly salbutamol and morphine.
- Tylenol 2, 3 and 4 have codeine. "Bee venom" is no danger with antivenom. A result of "6.1 high" is exported as text.

Then:

- Tablets and ml cannot be converted, since strengths differ. Asking about each would stop every child's syrup, and a table of strengths would be wrong at some site. So the formulary has rough ceilings in those units, which ask above and claim nothing below.
- "10 500 mg" and "20 x 500 mg" are compared by the least that they can mean.
- A day's total for every drug would need a second amount for each route and weight. A shortest interval is one number, and holds for orders that are as needed too.
- More brands are listed. One that is not stays amber against every drug: no rule can say what is in it.
- Advice to the patient sets a condition only if it says nothing else. Taking every "if" would have made "do not drive if drowsy" an alert. "For" with a threshold is a condition, and R5's `asNeededFor` is read.

Two cases of `TestEachAllergyInOneBoxIsCheckedOrSaidNotToBe` used ASA and Aspégic as names that are not known. They now use two other brands of aspirin.

**Tests:** `internal/clinic/drugs/slips_test.go`, `internal/clinic/fhir/agreement_test.go` and `TestARemarkAfterAResultIsNotItsUnit`.
