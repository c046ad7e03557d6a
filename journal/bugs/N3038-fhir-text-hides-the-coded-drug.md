# N3038: a FHIR concept's text hid its coded drug

**Found by** an independent tester (a model).

**How it showed.** An allergy "Drug allergy", coded "Allergy to amoxicillin", raised no hazard for amoxicillin. Nor did an order of an unlisted brand
that was coded as amoxicillin.

**Cause.** The translation took a concept's first name, and dropped the rest.

**Fix.** An allergy has every name of its code and of its reactions' substances. An order or a dose keeps its codings' names, and one that brings a drug
or a class that the words lack joins the name: "Moxatag (amoxicillin)". An order whose words and code are of two listed drugs is not understood.

**Tests.** `TestAConceptsWordsDoNotHideWhatItsCodingsName`, `TestACodingThatOnlyRepeatsADrugLeavesItsName`, `TestAnOrderWhoseWordsAndCodeAreOfTwoDrugsIsNotDue`.

**Cost.** Such an order's `drug` is longer than it was, in the API and in exports.
