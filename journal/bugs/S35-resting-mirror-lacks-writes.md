# A resting mirror lacked new writes for two minutes

**Found by** a test that failed by chance, and then by an independent tester (a model), on 0.8.0. **Fixed.**

It is the fault of [a mirror that got some records minutes late](idle-mirror-misses-records.md), which has the cause, the fix and four tests.
The tester's routes were a cut link, a restart at which the phones come back first, and a pause after which they answer first. Each ends in a welcome, at which the mirror now syncs.
`TestAnIdleMirrorGetsWhatWasWrittenBeforeItJoinedANewTerm` adds the second.
