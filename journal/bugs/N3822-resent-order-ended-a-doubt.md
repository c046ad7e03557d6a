# N3822: sending a FHIR order again ended a doubt

**Found by** an independent tester (a model).

**How it showed.** An order with no `authoredOn` said "Ask if given". Its system sent it again, unchanged, and a dose that had been given was plainly due.

**Cause.** An order with a dose was dated by the later of that dose and its own making, which for a new version was when it was sent.
The doubts over a lost dose, an unfiled one and one on another chart ended likewise, since they stayed with the old version.

**Fix.** An order with a dose goes by the dose alone. Versions that only repeat an order are weighed against a loss by the first of them, and the last takes
the doubt over an unfiled, parted or misdated dose.

**Tests.** `TestAnOrderThatIsSentAgainKeepsItsDoubt`. It has no misdated dose.

**Cost.** None in the air.
