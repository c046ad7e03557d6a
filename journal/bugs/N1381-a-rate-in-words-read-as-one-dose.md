# N1381 and N1382: a FHIR dosage's words are passed over

**Found by** trying about 110 dosages on the translator. N1381 was never released, and N1382 is in 0.8.0 too. **Fixed.**

N1381: "1 g/8h" and "125 ml/h" passed for plain amounts, so the order was for one dose, with no alert. Whatever followed a unit's stroke went unread, unless it was "day".
Such words are now not understood, unless the resource has the timing or the rate too.

N1382: one unknown word had all of a text ignored beside a timing. So "1 g q8h as needed for sleep" fell due every 8 hours.
An interval or an "as needed" in the dosage's text must now agree with the timing, whatever else it says. So must a timing code's own words. A frequency that is no number is not understood.

Conditions such as "only if febrile" are in N1387.

**Test:** `TestWordsThatMayMeanMoreDosesOrFewerAreNotPassedOver`.
