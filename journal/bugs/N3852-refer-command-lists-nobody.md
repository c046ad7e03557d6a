# A patient who is referred from the server is on no list of the report

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** After `lifeboat refer` and no discharge, the patient kept a bed, and the daily report did not list them as referred.

**Cause.** The report looks for a `referral` record. The app's Refer writes one, but `refer`, `evacuate` and the API's referrals only read the chart.

**Fix.** They write it too, once the file is made, unless a referral is there with no care since. They do not wait for it to be safe.
At first it was an ordinary referral, and a tester found that a pack's letter then took the place of each patient's own. It is now marked, and no later file takes its letter.

**Tests.** `TestAPatientWhomTheServerRefersIsListedUntilDischarged` and `TestAPacksLetterReplacesNoPatientsOwn`.

**Cost.** A mirror, a closed mission, and a blank server that no phone has reached take no write. They still give the file. A pack that is made as a precaution lists each patient until their next care.
