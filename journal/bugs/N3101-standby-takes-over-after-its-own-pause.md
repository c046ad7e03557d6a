# A standby that had stood still could take over beside a sound server

**Found by** running the independent check and the end-to-end tests while every process was paused at random. **Fixed.**

**How it showed.** In `TestEveryServerKeepsItsDoorsThroughChangesOfRole`, the spare never became the leader in one run. In another, the standby answered from records that it should not have had. That test keeps no server's log, so the cause is by reading.
In `TestEveryKindOfServerIsLockedAgainstARevokedPhoneAndNoOther`, `lifeboat standby` ended its trial during two pauses, and the leader's warning of that standby never came.

**Cause.** A standby judged the other servers' silence by the clock. After a pause of its own every answer was old, so a phone that was waiting there made it take over. Its trial had 5 s by the clock too.

**Fix.** It counts only the time for which it has listened, and asks the others again before it decides. The trial counts steps.

**Test.** `TestAStandbyThatHasStoodStillAsksAgainBeforeItTakesOver` has the rule. Under pauses, the doors' test failed 2 runs of 5 before, and none of 4 after.

**Cost.** A takeover can wait 1.2 s after each pause of the standby.
