# N73. FHIR lacked an allergy that the chart had in doubt

**Found by** an independent tester (a model).

**It showed** after a merge was undone. The chart and the list of patients had penicillin on both, and FHIR on one.

**Cause.** FHIR had a resource for each record, and a doubt is no record.

**Fix.** The other patient gets an `unconfirmed` one.

**Tests.** `TestFHIRHasAnAllergyInDoubtOnBothPatients`, and the drawn histories, which now count those too.

**Cost.** A FHIR export reads each chart's allergies once more.
