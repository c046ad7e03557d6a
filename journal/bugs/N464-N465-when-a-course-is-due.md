# N464, N465. A course was due at the wrong time

**Found by** an independent tester (a model), through the API.

**N464.** Morphine that was ordered `oral` and had just been given `PO` was due now. Routes were compared as text, and only a FHIR body's were put into the app's words.
Both are now looked up in one table. Routes that it does not have are still compared as text.
The first fix also went by a route's first word. A second tester showed that a bolus then completed an order for an infusion, so that is undone.

**N465.** A dose that was typed just after midnight as 23:50, with today's date, took a six-hourly antibiotic off the due list for 29 hours, and later doses did not bring it back.
The latest dose by its stated time set what is due. A dose that says it was given over 30 minutes after both its writing and its stamp now counts from its writing, and its line says "Check:".

The second tester made the same slip on a withheld dose. One that is dated ahead now counts only once it is the next (`TestADoseThatIsWithheldFarAheadHoldsUpNoneBeforeIt`).
That left a withheld dose due where the course had replaced another, as a third tester showed. One within an interval and a half of its writing always counts (`TestTheNextDoseOfAReplacedCourseCanBeWithheldBeforehand`).

**Not done.** Going by `careTime` for every dose. A dose can rightly be withheld beforehand, and one that is charted a few minutes ahead is no slip.

**Tests.** `TestARouteIsTheSameInAnyOfItsUsualWords` and `TestADoseThatIsDatedInTheFutureDoesNotHoldUpItsCourse`. Both failed before.

**Cost.** Stored charts with such doses are due at other times.
