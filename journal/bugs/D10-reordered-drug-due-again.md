# D10: a drug that was just given was "Not given yet"

- **Found by:** an independent tester (a model).
- **How it showed:** An order was corrected or stopped, and written again. The new one was due at once.
- **Cause:** An order knew only of the doses that were counted against it.
- **Fix:** Each order has its drug's last dose, and a course waits its interval after doses under the orders that it replaces (`lastdose.go`). Courses that run side by side do not delay each other, or a morning's insulin would keep the evening's from ever falling due.
- **Test:** `TestANewOrderKnowsTheLastDoseOfItsDrug`, `TestTwoCoursesSideBySideDoNotPutEachOtherOff`.
- **Cost:** `last_dose` no longer says that this order was given. A course that is written just after a single dose is first due an interval later.
