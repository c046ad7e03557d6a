# N3030, N3037: a FHIR order's words were dropped beside its timing

**Found by** an independent tester (a model).

**How it showed.** With `timing.repeat` at 8 hours, "for 2 days for wound infection" had no end, and was due on day 6. "max 20 mg/day" gave no
maximum. "Start tomorrow" and "HOLD until further notice" were plainly due. `count: 1`, `boundsPeriod` and `route` each won over the words. None raised an alert.

**Cause.** Words with one unknown word in them were thrown away if the structure gave a timing. Only a list of known contradictions was looked for.

**Fix.** The rule is turned round. Every word of a dosage's text must be accounted for, and what the words say is joined with the structure:
interval, length, one dose, amounts, rate, route and daily maximum. Anything else leaves the order not understood, in its own words, with an alert.
So that ordinary orders pass, the vocabulary grew, and has the commonest words of the app's other languages. A reason, an aim or a "hold if" may have
any words but a time or a dose. It leaves the schedule alone, and is now part of the order's text. Advice and notes may be about anything, so there
only a word such as "hold" or "tomorrow" counts against the order, and in advice a stray number.

**Tests.** `TestWordsBesideATimingAreReadToo`, `TestWordsThatDisagreeOrAreNotUnderstoodLeaveAnOrderUnread`, `TestARemarkOnAFHIROrderIsInItsText`.

**Cost.** A harmless text with a word outside the vocabulary now raises an alert. So do "x 3 doses" and "at night", as `count` and `when` already did.
Advice in an unknown language is shown with the order, and raises none.
