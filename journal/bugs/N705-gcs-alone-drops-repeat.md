# N705. A GCS alone drops its time to repeat

**Found by** an independent tester (a model). A head injury's "again in 15 minutes" was ignored, and the next signs were due in 12 hours.

**Cause.** Only a set with a sign of circulation or breathing counted, so that a weight could not put off a pulse.

**Fix.** Other sets are kept apart. Their interval can only bring the next set forward.

**Not taken.** Counting any set that has an interval. The form repeats the last interval by itself, so each temperature would have put off the pulse.

**Test.** `TestAComaScoreAloneIsRepeatedWhenAsked`.
