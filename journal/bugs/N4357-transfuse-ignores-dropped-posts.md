# N4357. A late app passed a bag that had been transfused, in a long outage

**Found by** an independent tester (a model).

**How it showed.** A hub keeps the last 2,048 records of blood. An app that opened after more than that showed a used bag as in stock. Its banner said that it lacked records, and the Transfuse form did not.

**Cause.** Only the Dose form asked whether the hub had given all of a topic.

**Fix.** The forms for blood and for an order ask too, and wait while the app is catching up.

**Test.** `TestALateAppAsksBeforeBloodIsGivenIfItsHubHasDroppedRecordsOfBlood`.
