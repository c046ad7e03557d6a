# B1: a form misses what a colleague has just saved

**Found by** a model's review of the app. **Fixed.**

Only a dose asked the server for its chart. An order, a transfusion or a registration read what the last sync had brought, a few seconds before. Now every check first fetches all the charts that it reads. See [the design](../one-check-for-every-form.md).

**Test:** `TestAFormKnowsWhatAColleagueRecordedAMomentBefore`, and `web/test/shift.test.js`.
