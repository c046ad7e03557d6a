# N1193: a scheduled FHIR order that is sent again forgets some doses

**Found by** an independent tester (a model). 0.7.0 has it too. A six-hourly order was resent with a note, and a dose that had been withheld, or given by another route, was overdue again.

**Cause.** N1110's fix left schedules out, on the wrong guess that they already wait after any dose of their drug.

**Fix.** A schedule whose regimen and dates are unchanged takes the earlier version's doses.

**Rejected.** Treating the versions as one course, as a referral does. Fewer doses from before the resend would then delay the next.

**Test.** `TestAScheduledFHIROrderThatIsSentAgainKeepsItsNextTime`.

**Cost.** The new version numbers its doses on from the old one's.
