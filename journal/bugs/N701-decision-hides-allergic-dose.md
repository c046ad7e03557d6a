# N701: "Do not give" hid the hazard of a dose that was then given

An independent tester (a model) found it on 0.7.0. The hazard was born decided, and was on no board.

**Cause.** A dose's hazard has its order's id, so that one decision covers a course. That held even after the order's stop.

**Fix.** A dose has a hazard of its own if its order was struck, or was stopped without knowing of it. Reopening at every stop would have raised an alert at the ordinary end of a course. A decision is free text, so one of "Do not give" with no stop still covers the order's doses.

**Test.** `TestADecisionDoesNotCoverADoseThatItsOrdersStopDidNotKnowOf`.
