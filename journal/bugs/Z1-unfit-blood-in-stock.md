# Z1: unfit blood was listed as in stock

- **Found by:** an independent tester (a model).
- **How it showed:** `blood?in_stock` had an expired bag and a warm one, which FHIR called unavailable.
- **Cause:** The stored list went by a bag's fate alone. A stored row cannot know the time of a later read.
- **Fix:** Each row keeps `Unit.FitUntil`, which is worked out from the chart's own `Cautions`. A read compares it with the site's time. FHIR goes by the same method, and now by the site's time too, where it used the machine's.
- **Test:** `TestTheStockHasOnlyBloodThatCanBeGiven`, `TestAUnitIsFitUntilItsFirstCaution`.
- **Not chosen, and wrong guesses:** Listing the bags with a mark: a program that counts the list would still be wrong.
- **Cost:** A program that looked in `in_stock` for bags to discard must read `blood`.
