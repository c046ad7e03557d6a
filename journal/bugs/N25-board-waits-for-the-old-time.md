# N25: after the clock was set back, the board kept showing a dose as due

- **Found by:** an independent tester (a model).
- **How it showed:** The dose was on the chart, and its line on the board stayed as it was for as long as the clock had been set back.
- **Cause:** A line that waits to be folded had a rounded `time.Time`. Rounding drops the monotonic reading, so it waited for the wall clock.
- **Fix:** It waits for a length of time since the board was loaded.
- **Test:** "a dose reaches the board though the clock is set back while its line waits to be folded", in `web/test/doses.test.js`.
- **Cost:** None.
