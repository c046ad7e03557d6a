# D19: a time 26 hours old read as 2

- **Found by:** an independent tester (a model).
- **How it showed:** A chart was "as of 02:58", and an alert "at 02:00", of no particular day.
- **Cause:** `Site.clock` gave only the time of day.
- **Fix:** It gives the day too. The fold reads no clock and its sentences are stored, so it cannot leave out today's.
- **Test:** `TestLacks`, `TestAlerts`.
- **Cost:** Longer sentences.
