# N716: struck task stands elsewhere

- **Found by:** the judge of drawn journeys, and a review.
- **How it showed:** A task that staff had struck stood at another site with no alert. A phone's referrals ignored records under review.
- **Cause:** The struck record was a restatement, and the earlier stay's still stood, so the next file restated it and the correction never travelled. The judge's seeds 229208 and 227382 had stopped failing once tourniquets outlasted a stay, and failed again with another kind of task. The phone knew nothing of the review queue.
- **Fix:** A task or a set of signs is struck if its last statement is. A phone allows for held records, both in the files that it makes and in choosing a wristband. With no server, a wristband that another phone gives out meanwhile can still be shared, with an alert: neither phone can know.
- **Test:** `TestWhatStaffStruckInALaterStayIsNotBroughtBack`, `TestDrawnJourneysWithTasksThatEndWithTheirStay`, `TestAPhonesReferralsAllowForRecordsUnderReview`.
- **Cost:** None.
