# N817: a phone that was opened in an outage took a used wristband with no word

**Found by** an independent tester (a model). It is another route to X5.

**Cause.** The check went by the phone's own last list, although a hub had told it that later records were saved.

**Fix.** In that case the wristband is unknown, for a registration and a referral alike.

**What was rejected.** Doubting every wristband whenever there is no server would stop each registration of an outage.

**Test.** `TestAnAppThatWasClosedSaysThatItLacksAnotherWardsSavedDose`.
