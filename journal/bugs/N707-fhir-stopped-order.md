# N707: a FHIR order that was sent again as stopped stayed due

An independent tester (a model) found it on 0.7.0. Both writes were taken.

**Cause.** Each body was an order of its own. The resource's id was never read.

**Fix.** A later version with the same id and drug stops the earlier.

**Test.** `TestAFHIROrderThatIsSentAgainReplacesItself`.
