# N3151. The server said "Nothing is missing" of a referral that was sent incomplete

**Found by** a review of the charts' sentences, after S1.

**It showed** in a test. A file said that its sender may have lacked records. The app's chart repeated that, and the API's said "Nothing is missing from this chart".

**Cause.** Only the app read the cover for its sentence.

**Fix.** Both go by `referral.CameIncomplete`. The chart is not `partial`, since this site has all of its own records.

**Test.** `TestAChartRepeatsThatItsReferralWasSentIncomplete`.

**Cost.** None.
