# N1191: any stop on the chart makes a corrected infusion due

**Found by** an independent tester (a model). It came of N1086's second fix. Staff corrected a wrong step of a FHIR infusion that named no order. Once any other order was stopped, its start went too, and it was plainly due. With no stop, a corrected bolus of a drug that was also infused brought its earlier version back.

**Cause.** `infused` listed a stop under the drug "", so a dose that named no order seemed to name one that does not run. Otherwise such a dose went by its drug alone.

**Fix.** The empty name is not listed. A dose goes by its drug only if it may be an infusion's: some version is not a completed amount, has a rate, or was put under an order.

**Wrong guess.** That a filing names its dose as a correction does. The test's filed case caught it.

**Test.** `TestCorrectingAVersionThatNamesNoOrderLeavesAnInfusionButNotABolusBesideIt`.

**Cost.** A bolus that names no order, and was first sent as `in-progress` beside an infusion of its drug, needs each version corrected. That errs towards counting a dose.
