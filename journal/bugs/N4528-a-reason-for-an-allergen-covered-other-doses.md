# N4528. A reason for an allergen covered other doses

**Found by** an independent tester (a model).

**How it showed.** A test dose was ordered against an allergy, with a reason. A full dose under that order a day later had its hazard decided at once, and so had one after a course's end. And the open hazard of a dose with no order vanished once a later dose was given under an order with a reason.

**Cause.** Only a stop or a correction ended an order's course, and only each drug's last dose was looked at.

**Fix.** A course ends by the rule of [N4522](N4522-a-reason-outlasted-its-order.md), on the form too. The chart also raises the last dose of each earlier course, and the last of none, if the allergy had been recorded by then.

**Test.** `TestAReasonForAnAllergenCoversOnlyItsOwnCourse`.

**Cost.** On a stored chart, a hazard that nobody decided, and that a later dose had hidden, is open again.
