# N3060: the same `site-lost` line revoked the new phones

**Found by** an independent tester (a model), before 0.9.0. The line that runs the server on a blank machine was run again after a stop. Every phone that had been enrolled since the raid was revoked for good.

**Cause.** Any `--at` after a finished recovery counted as another raid.

**Fix.** A choice repeats the last if it keeps its survivors, and gives the same words or a time no later than when they were named. It then only serves and reports. One that drops a survivor at such a time is refused, in the console too. Reading the code showed a second fault (N3450): to cancel a second recovery forgot the first, so a former mirror would have been one again at its next boot. The folder now keeps the first until the survivors are named.

**Test.** `TestTheSameLineAgainGivesTheReportAndRevokesNoNewPhone` and `TestAChoiceRepeatsAFinishedRecoveryUnlessItIsOfALaterRaid`.

**Cost.** A second raid cannot be dated before the first one's recovery. One at the same time of day, with the same survivors, needs its date.

**What the fix broke.** Its first form kept the survivors' names in the folder's `site-lost` file, which is not encrypted. `TestNoCommandLeavesASecretInAFile` found that. A hash would not hide a name, and one under the kit's key would end with a change of kit. The folder now gives only their number, and the running server checks the names (`TestARepeatedChoiceIsRefusedIfItLeavesOutASurvivor`).
