# Y5: referring a long chart kills the server

- **Found by:** an independent tester (a model).
- **How it showed:** three referrals of 300,000 readings took a server past 1 GiB, only to be refused as too large.
- **Cause:** each chain was read whole, with no claim on memory, and the size was checked last.
- **Fix:** a long chart claims its room among the other large reads. One with more records than any file holds is let go as it is read. The peak in that case is now 290 MiB.
- **Test:** `TestReferringALongChartWaitsForMemory`. It covers the claim, and not the early refusal.
- **Cost:** the referral of a long chart can be told to try again while exports run.
