# N876. A mirror that was upgraded before its site refused its report

**Found by** an independent tester (a model). U9's fix caused it. **Fixed.**

**Cause.** I took a mirror with no stored standing for one that had never finished copying. But 0.7.0 stored none, and a mirror cannot sync with a leader of another protocol.

**Fix.** One that has records and no link says `caught-up`, or `gaps` if its copy has any. It gives no time, and an exception says that it has not been told the standing. One that is making its first copy still says `rebuilding`.

**Also.** `export | head` on a stopped folder died of SIGPIPE, and left Y4's temporary folder. It now ends with an error, and deletes that.

**Tests.** `TestAnUpgradedMirrorOutOfReachStillReportsAndVouchesForNothing` and `TestAnExportOfAStoppedMirrorLeavesNoFilesWhenItsReaderGoes`.
