# A patient who is referred from the server is on no list of the report

**Found by** an independent tester (a model), before 0.9.0 was released. **Open.**

**How it showed.** After `lifeboat refer` and no discharge, the patient kept a bed, and the daily report did not list them as referred.

**Cause.** The report looks for a `referral` record. The app's Refer writes one, but `refer`, `evacuate` and the API's referrals only read the chart.

**Why it is open.** No fix was tried. These must work during a rebuild and be safe to repeat, so making them write is not a small change. Discharging the patient puts the report right.

**Test.** `TestAPatientWhomTheServerRefersIsListedUntilDischarged` is expected to fail.
