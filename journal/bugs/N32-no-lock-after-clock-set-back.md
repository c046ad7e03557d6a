# N32. After the clock was set back, the app did not lock

**Found by** an independent tester (a model).

**Cause.** Idleness was the date now less the date of the last touch, which was then negative.

**Fix.** The app locks when the date has moved five minutes either way, or the page's running clock has. That one alone would not do: it may stand still while a phone sleeps.

**Test.** The first step of `web/test/alarm.test.js`.

**Cost.** Setting the clock back by more than five minutes locks the app at once.
