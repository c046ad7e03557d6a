# N1197: a written-off phone goes back to work in an outage

**Found by** an independent tester (a model), on the real programs. A colleague saw the phone's first dose. Its next, given out of reach, was plainly due. 0.7.0 has this too.

**Cause.** After N1132's fix, only a server ends a write-off.

**Fix.** An app waits for a written-off phone once it has had a post of that phone's that is dated after the last server's list. Waiting for any that is heard was not built: a found phone that is only switched on, and put in a drawer, would leave its ward in doubt.

**Test.** `TestAWrittenOffPhoneIsWaitedForOnceItIsSeenAtWorkInAnOutage`, which failed before.

**Cost.** Nothing is stored or sent. An app that restarts learns it again from a hub's posts, so not if no phone in reach still has them. It misses a post on a chart that it does not follow, or one that a slow clock dates before the list. A copied phone is left out, since a post does not say which copy wrote it.
