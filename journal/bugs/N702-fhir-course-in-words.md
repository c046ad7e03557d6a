# N702: a FHIR course in words ended at its first dose

An independent tester (a model) found it on 0.7.0. "Every 12 hours for 5 days", with a start, read as "once".

**Cause.** An instruction with a start, a rate or "as needed" counted as understood, whatever its words.

**Fix.** Its words must add nothing to what was read. Otherwise the timing is unread, and the order stays open and in doubt.

**Test.** `TestAFHIROrdersWordsAreNeverDropped`.
