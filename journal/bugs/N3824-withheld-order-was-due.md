# N3824: "Withheld" or "Discontinued" left a FHIR order plainly due

**Found by** an independent tester (a model).

**How it showed.** Such a note or advice was only shown in brackets. So were the notes "Only if febrile" and "For 3 days only", and the text "q8h, even days".

**Cause.** The words that count against an order had no past form but "held". A note was searched only for those words, and "even" was read as in "even if".

**Fix.** The past forms count too, outside a condition such as "until the bleeding has stopped". The order must agree with a note that is only a length
or a condition. "Even days" is not understood.

**Tests.** `TestANoteOrAdviceThatEndsAnOrderLeavesItUnread`, `TestAnOrderMustAgreeWithANoteThatIsOnlyALength`.

**Cost.** A note such as "Aspirin stopped" on another drug raises an alert. It is still a list of words, so a note in others is only shown.
