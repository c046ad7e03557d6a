# N902: a FHIR bolus halted a running infusion

**Found by** an independent tester (a model). The fix of Z4 caused it.

**How it showed.** A completed bolus under the order of a running heparin infusion left it neither running nor due.

**Cause.** The end of any administration halted its order.

**Fix.** One that is reported only as completed, with no rate, halts nothing that was running before it.

**Test.** `TestABolusDoesNotHaltTheInfusionThatItIsGivenBeside`.
