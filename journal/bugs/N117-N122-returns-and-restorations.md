# N117 to N122. Returns from paper, restored records, and a double tap

**Found by** an independent tester (a model). Each test was seen to fail first.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N117 | A return from paper was ignored, and a red patient was on no board. | The discharge was held back to when its registration was typed, which put it after the return. | What was written knowing it, and is dated after it, is held back too. | `TestAReturnFromPaperAdmitsThoughTheLastStayWasTypedWithNoTime` |
| N117 | The same, after a forgotten discharge that was typed with no time. | The return was dated before it. | A stay's second admission that knew of such a discharge comes after it. | `TestAReturnAdmitsThoughItIsDatedBeforeAForgottenDischargeWasTyped` |
| N118 | A FHIR dose whose time had no zone counted as given now, with no word. | Only `at` was checked. | FHIR's times are too. | `TestAFHIRDoseWhoseTimeHasNoZoneIsUntimed` |
| N119 | An order that was written after a return, and dated between the stays, lapsed at once with no word. | It is of neither stay. | It raises `stay`. | `TestAnOrderThatLapsesAsItIsWrittenIsRaised` |
| N120 | Details readmitted a merged patient whose surviving wristband had never been registered. | Any first registration of a wristband was an arrival. | Not if its author had both charts as one. | `TestDetailsOnAMergedWristbandThatWasNeverRegisteredAdmitNobody` |
| N121 | Restoring an allergy raised nothing about a drug that was ordered meanwhile. Correcting a discharge or a stop left two orders with no `duplicate`. | To hold a record was taken for having been warned of it. | Not if it did not stand at the time. | `TestWhatIsRestoredIsWeighedAgainstWhatWasWrittenMeanwhile` |
| N122 | The second half of a double tap on a carer's name landed on the open form. | Closing that dialog did not steady the screen. Nor did unlocking. | Both do. | `web/test/presses.test.js` |

**Cost.** Stored charts can gain a stay or an alert in these cases.
