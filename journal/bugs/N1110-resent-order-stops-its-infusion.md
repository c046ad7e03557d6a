# N1110: a FHIR order that is sent again ends its running infusion

**Found by** an independent tester (a model). Pharmacy added a note to an active `MedicationRequest`. Its running morphine read as stopped, and as due to be started. A one-off that had been given, or an order that staff had stopped, was due again, as on 0.7.0.

**Cause.** Each version was a new order, which took nothing from the one that it replaced.

**Fix.** A version with the same regimen, in the same stay, takes the earlier one's stops and doses, as a continued referral does. One with a later `authoredOn` is ordered anew, though an infusion that is running runs on. A changed regimen is still a stop and a new order, as it is in the app.

**Rejected.** Taking the doses whatever had changed: the chart would say that the pump ran at a rate which nobody had set.

**Tests.** `TestAFHIROrderThatIsSentAgainUnchangedGoesOnAsItStood` and `TestAnInfusionWhoseOrderWasSentAgainArrivesRunning`.

**Cost.** A program that orders a one-off again, or restarts what staff stopped, needs a new `id` or a later `authoredOn`, unless it first ends the old order.
