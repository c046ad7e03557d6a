# N470, N471. An allergy with no name, and a stay that the report did not mention

**Found by** an independent tester (a model), as leads. Each was then shown by its test.

**N470.** A FHIR allergy that named its substance only in a second coding, or in its first reaction, read "unspecified" and warned of no drug. Those places are now read, after all the others. At first a second coding came before the note, and a tester showed "Drug allergy" hiding "penicillin".
`TestAFHIRAllergyWarnsWhereverItNamesItsSubstance` shows it. A substance that only a later reaction names is still not read.

**N471.** A first stay with no registration is not counted as an arrival, and is listed under Not counted. Once the patient came back and was registered, it was in neither place, since any registration on the chart ended that listing.
The first stay is now judged by itself. `TestAFirstStayWithNoRegistrationIsStillListedAfterAReturn` shows it.

**Cost.** Stored charts can gain an `allergy` alert, and past reports a line under Not counted.

Another tester's lead was that a move by `import` carries no settings. The steps now say to give them again.
