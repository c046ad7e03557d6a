# T21: a revoked phone's record returns in the next outage

Fixed. An independent tester (a model) found it.

**How it showed.** A reading that had been taken off a chart came back when the server went again within five minutes.

**Cause.** The live view's pool still had the post, and the app filed it again.

**Fix.** The app asks one question, `shutOut`, both when it files a post and when it drops one. A patient whom only such posts named also leaves Find.

**What failed.** Dropping the posts of any untrusted author in the engine also hid a retired phone's. The simulator caught that, in `TestChartsServedEarlyAfterALongPast`.

**Test.** `TestARevokedPhonesPostDoesNotReturnInTheNextOutage` and `TestAPatientWhomOnlyADroppedPostNamedHasNoName`. Both fail on 0.7.0.

**Cost.** None known.
