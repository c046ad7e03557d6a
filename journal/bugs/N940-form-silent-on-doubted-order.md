# N940: a dose's form is silent though its order says "Ask if given"

**Found by** the judge of doses, once it judged forms: 7 of its first 60 stories. **Fixed.**

**How it showed.** A phone whose clock had been set back recorded a dose. It went under To sort, and its order was in doubt. A second dose drew no warning.

**Cause.** The form knew two of the chart's reasons for doubt, and not the other three: a dose that is unfiled, parted from its order, or lost.

**Fix.** It warns for each. **Test.** `TestNoGivenDoseIsPlainlyDue`, seeds 4 and 17. **Cost.** A second press of Record for such a dose.
