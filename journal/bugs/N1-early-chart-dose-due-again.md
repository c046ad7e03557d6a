# N1: an early chart showed a dose as overdue that had been given

- **Found by:** an independent tester (a model).
- **How it showed:** In a rebuild, a course that was written up 20 minutes after its first dose was due, since the dose was from before `all_since` and the order was not.
- **Cause:** `KnownSince` trusted every order from after that time.
- **Fix:** An order is `doses_unknown` if a dose from before then could put it off: its drug was ordered earlier, or it is a course that began within one interval.
- **Test:** `TestNothingIsDueOnTheStrengthOfDosesThatMayBeMissing`, which had asserted the bug.
- **Cost:** A new course shows no due time on an early chart until it has a dose, or the chart is whole.
