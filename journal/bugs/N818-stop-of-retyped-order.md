# N818: stop of retyped order

- **Found by:** an independent tester (a model).
- **How it showed:** A later file's stop raised nothing if the receiver had typed the order by hand.
- **Cause:** Stops were matched only by course.
- **Fix:** A stop also bears on an open order of the same drug and shape, unless the sender still offers that one. An order that was continued with another amount is raised and offered, and one with another drug begins its own course. An order that FHIR stops or changes by sending it again is raised too.
- **Test:** `TestAnOrderThatAnotherSiteEndedOrChangedIsRaised`, `TestAnOrderThatWasContinuedWithAChangeIsNotTakenForTheSame`.
- **Cost:** Two retyped orders of one drug are both raised when the sender stops either.
