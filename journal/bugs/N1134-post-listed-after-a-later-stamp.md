# N1134: an app listed one phone's records as 43, 45, 33

**Found by** an independent tester (a model), once, under load with short-lived servers. Four scripted tries did not repeat it.

**Cause.** The app had all three from a hub, and the stamps of only the last two. Of one phone's records, the fold put those with no stamp last.

**A wrong turn.** Two triages in that state came out right, since the second names the first. Notes name nothing, and nor does a record whose forerunner was already saved.

**Fix.** Two records of one boot, of which only one has a stamp, go by their counters. Two of different boots came out right when tried, with the first still unsaved. With it saved, they were not tried.

**Test.** `TestAPostIsListedBeforeItsAuthorsLaterStampedWrite`, which failed before. It hands the app that stamp directly, and the tester's run was not repeated.
