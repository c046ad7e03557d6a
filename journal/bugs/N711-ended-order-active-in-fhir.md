# N711: an order that had ended was active in FHIR

- **Found by:** an independent tester (a model).
- **How it showed:** An as-needed order was `active` days after its end.
- **Cause:** A fold has no clock, and the export never compared the end with one. A course with a missed last dose, and a stop that was dated ahead, did the same.
- **Fix:** Past its end by the site's time, an order is `completed`, or `stopped` if a dose was left ungiven. An infusion that the chart has as running stays `active`.
- **Test:** `TestAnOrderThatHasEndedBySiteTimeIsNotActiveInFHIR`.
- **Cost:** None known.
