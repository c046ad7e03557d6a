# N1081: a later refusal struck a FHIR dose that was under way

**Found by** an independent tester (a model). It came of N770's fix. A program that uses one id sent `in-progress`, and hours later `not-done` for the next dose. The first left the chart, with no alert.

**Cause.** Any other status within some hours was taken for the end of the dose that was under way.

**Fix.** "Not done" at another time ends nothing. Both records stand, with an alert.

**Test.** A case of `TestADoseThatFHIRSendsAgainCountsOnceAndOneThatMayBeAnotherIsRaised`.
