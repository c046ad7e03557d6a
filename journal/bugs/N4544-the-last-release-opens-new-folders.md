# N4544. One run of 0.8.0 on upgraded folders leaves a checkpoint that never matches (open)

**Found by** an independent tester (a model). No record is lost.

**It shows** if 0.8.0 is started again on the server and its phones, after a photo was taken with 0.9.0. Upgraded once more, the site stays `caught-up`, and says that a server's key may have been stolen.

**Cause.** 0.8.0 hashes such a picture with its body, and signs a checkpoint over that. The guide says that you cannot go back, but nothing in a folder makes 0.8.0 refuse it.

**Not fixed.** No fix has been tried. To refuse, 0.8.0 must meet something that it cannot read, and it takes most such things for damage, which it then repairs or deletes. To accept either fingerprint would need every picture's body before a checkpoint could be called wrong.

**Test.** `TestTheLastReleaseRefusesAFolderOfThisOne` is expected to fail.
