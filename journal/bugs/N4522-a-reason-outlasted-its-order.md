# N4522. A reason outlasted its order

**Found by** an independent tester (a model), who tried the fix of N4360.

**How it showed.** An order had a reason to pass a maximum. A dose by the API raised nothing 8 hours after its end, or as the second of an order for one. And a stop that was dated back put a hazard on a dose that a form had passed.

**Cause.** Only a stop ended what the reason covered, and by the time that it stated.

**Fix.** One rule, `beyondItsOrder`, for the form and the chart. The reason covers no dose after a correction, a stop that had been recorded, the one dose, or an interval past the end.

**Test.** `TestAnOrdersReasonCoversOnlyTheDosesThatItAskedFor`.

**Cost.** The form for such a dose asks about the maximum again.
