# N3707. On a very long chart, the board called a whole referral cut

**Found by** an independent tester (a model), with 45,000 readings of a pump after a referral.

**It showed** as a false `cut_referral` on the board, beside `too_large`.

**Cause.** A chart that is too large to read whole kept the file's registration, which it gives up last, and gave up the cover. The fix to S1 reads the one without the other as a cut.

**Fix.** The cover has the trait `outlasts` too. It is later than its registration, and so gets room first.

**Test.** `TestAChartThatCannotFitDoesNotCallAWholeReferralCut`.

**Cost.** None measured.
