# N4354. After any correction, the worklist said for a minute that charts were unread

**Found by** an independent tester (a model). With a correction every 24 s, 109 of 164 looks had the warning, against 1 of 163 with none.

**Cause.** A correction puts another ward's summary in doubt. Those are fetched once a minute, and the screens that count them did not ask.

**Fix.** The worklist, and Queues and beds, fetch the summaries that they count as unread.

**Test.** `TestAWorklistFetchesTheSummaryThatACorrectionHasPutInDoubt`.
