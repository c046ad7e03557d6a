# N1192: a withheld FHIR one-off that is rescheduled never falls due

**Found by** an independent tester (a model). It came of N1110's fix.

**Cause.** A version with the same regimen took the earlier one's doses, whatever its start, and a withheld dose settles a one-off.

**Fix.** A version with another start takes no doses if all were withheld. That covers an infusion that never began too.

**Rejected.** Making any new start a new order. A dose given just before the prescriber moved its time would be plainly due again, and a running infusion would be due to start.

**Test.** `TestAWithheldFHIROrderFallsDueWhenItIsGivenAnotherStart`.

**Cost.** A new start alone does not order a given one-off again, restart a paused infusion, or undo a stop by staff.
