# N4641. Correcting an order for an allergen reopened its dose's hazard

**Found by** an independent tester (a model), in the fix of [N4528](N4528-a-reason-for-an-allergen-covered-other-doses.md), which made it last.

**How it showed.** An allergen was ordered with a reason and given. The order was corrected and typed again, and the dose had an open hazard that no later dose ended. So had one whose FHIR order was sent again unchanged.

**Cause.** Such a dose has a hazard of its own, and nothing that was decided about its order applied to that.

**Fix.** The order's reason or decision holds for it, if whoever corrected the order knew of the dose, or the order was only repeated. The hazard keeps its id, since giving it the order's would have reopened those that staff have decided.

**Tests.** `TestAReasonForAnAllergenStillCoversADoseFromBeforeItsOrderWasCorrected` and `TestADecisionOnAnAllergenStillCoversADoseOnceItsOrderIsSentAgain`.

**Cost.** None is known.
