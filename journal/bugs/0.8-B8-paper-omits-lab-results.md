# B8: a referral's paper omitted every laboratory result

**Found by** a model that followed one casualty from the gate to evacuation. A haemoglobin of 5.1 and a potassium of 6.9 were not on the paper.

**Cause.** The paper had no section for them.

**Fix.** It has each record of the stay that holds the latest result of some test, with its time. A result whose test cannot be told is always listed.

**Tests.** `TestTheLatestResultOfEachTestIsKept` and `referral.test.js`.
