# C13: Enrol ticked off a phone whose join was refused

- **Found by:** an independent tester (a model).
- **How it showed:** The phone was "ready" and its slip was gone. A slip that had been made again elsewhere was still offered for printing.
- **Cause:** The page went by names. An enrolment is on the roster before its witnesses hold it, and so before the phone is let in.
- **Fix:** A slip has an id, and the server gives each one's state: unused, joining or joined.
- **Test:** `TestASlipIsJoinedOnlyOnceItsPhoneIsLetIn`, and `web/test/slips.test.js`.
- **Cost:** Slips that a tab made before the upgrade must be made again to be printed.
