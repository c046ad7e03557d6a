# J1, J4, J6 to J9, J14 and J15. Wrong answers about drugs

**Found by** independent testers (models), on 0.6.0. **Fixed** by [giving orders a shape](../order-shapes.md). `web/test/orders.test.js` covers the screens.

| Id | It showed | Cause | Test |
| --- | --- | --- | --- |
| J1 | With no server, a colleague's dose read "Not given yet". | Due had no third answer. | `TestWithNoServerAnOrderSaysThatAColleagueMayHaveGivenIt` |
| J4 | An allergy after a matching order left no alert. | A form's warning was taken to be enough. | `TestAnAllergyAgainstAnOpenOrderStaysUntilItIsCorrectedOrDecided` |
| J6 | An as-needed drug was due, and an infusion left the list. | An order had only an interval. | `TestAnAsNeededOrderIsNeverDueAndKeepsToItsLimits`, `TestAnInfusionStaysOnTheListUntilItIsStopped` |
| J7 | 1000 mg was not 1 g, and FHIR's `request` was ignored. | Units were compared as text, and that field was not read. | `TestADoseThatNamesNoOrderIsFiledOrLeftToSort`, `TestAFHIRDoseIsUnderItsRequest` |
| J8 | A stop that was dated ahead acted at once. 1900-01-01 hid a dose. | An order had no end. Any date was believed. | `TestACourseRunsUntilItsEndOrAStopThatIsDatedAhead`, `TestADoseWithAnEmptyDateCountsFromItsWritingAndIsRaised` |
| J9 | A discharged patient's orders were due. | They were kept open for the summary's sake. | `TestNothingIsDueForAPatientWhoHasLeft` |
| J14 | "Allergic to NKDA" | Only registrations knew the word. | `TestADenialIsNoAllergy` |
| J15 | No amount was checked, and unknown names passed in silence. | There was nothing to check against. | `TestAFormChecksTheSitesMaximums`, `TestAFormWarnsOfAShortNameOrSaysThatItDidNotKnowIt` |
