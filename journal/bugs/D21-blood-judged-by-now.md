# D21: blood that was written up later was judged by now

- **Found by:** an independent tester (a model).
- **How it showed:** A return after 20 minutes, typed hours later, was warned of as out for over 4 hours.
- **Cause:** The forms did not give `checkUnit` the record's `at`.
- **Fix:** They do, and a time in the past is the one that is judged.
- **Test:** `TestBloodThatIsWrittenUpLaterIsJudgedByItsOwnTime`.
- **Cost:** None.
