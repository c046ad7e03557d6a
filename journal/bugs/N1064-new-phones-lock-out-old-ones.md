# N1064: three new phones locked all of 0.7.0's out of an upgraded server

**Found by** an independent tester (a model). It came of R16's fix. After a restart, no old phone could unlock the server.

**Cause.** The server took "no old phone has been upgraded yet" for "there are no old phones".

**Fix.** It asks the roster whether each phone that is expected has met this release.

**Test.** `TestAPhoneIsToBeUpgradedUntilItHasGivenItsAddress` has that question. Only the tester's script has the whole story.
