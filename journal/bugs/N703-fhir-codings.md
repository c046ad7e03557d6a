# N703: FHIR's other fields hid an allergy hazard

An independent tester (a model) found it on 0.7.0. The drug's name was in a second coding, or the allergen was in a reaction beside a general code.

**Cause.** Only the first coding, and the first field with any text, were read.

**Fix.** Any coding's name is read, and each reaction's substance is added.

**Test.** `TestAHazardIsRaisedWhereverFHIRNamesTheSubstance`.
