# N1034: stop dated ahead is raised

- **Found by:** an independent tester (a model).
- **How it showed:** Continuing an order whose stop was two days ahead raised `referral` at once.
- **Cause:** The alert did not ask whether the order already ended by then.
- **Fix:** It does. The fix came with [N953](N953-referral-lands-on-another-person.md), as did that of the blood loss in a balance.
- **Test:** `TestAStopThatIsDatedAheadIsRaisedOnlyIfTheOrderWouldOutlastIt`.
