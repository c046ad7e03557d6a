# N4200: an overdose from the API raised nothing

**Found by** a review of the manual's limits (L18), and confirmed by test.

**How it showed.** With a maximum of 10 mg for morphine, a dose or an order of 50 mg from the API or FHIR left the board with no alert. So did an infusion at 480 mg a day, even from the app's form.

**Cause.** Only the forms compared amounts with maximums, and they skipped infusions.

**Fix.** The chart holds this stay's orders and doses to the site's and the orders' maximums, and raises the hazard `overdose` unless a form was given a reason. Doses that are as ordered share their order's hazard. An infusion is held to daily maximums, on the form too.

**Keeping it off an ordinary day.** The form adds up 24 hours. The chart adds up 22, or a fixed six-hourly round with one late dose would have five doses in a day. The first form held every dose to the latest weight, with a tenth to spare. An independent tester (a model) got a hazard for each past dose once an estimate was replaced, or an order with a reason was corrected.
A dose now goes by the weight of its time, with 15% to spare, so phones keep a chart's last 32 weights. A corrected order's reason still covers the doses that it had.

The same tester found that an infusion whose rate passed had lost its note, though further bags and boluses are not added up. The note is back, and that sum is still not made. Another ward's summary also raised a dose whose order it had dropped.

**Tests.** `overdoses_test.go` in `clinic/drugs`, and `TestAWeightPutsAnEarlierOverdoseOnTheBoard`.

**Cost.** A stay in which staff passed a maximum under 0.8.0, which stored no reason, now has the hazard until somebody decides. So has one after the site lowers a maximum. An amount that cannot be compared, such as a dose by weight with no weight, still raises nothing.
