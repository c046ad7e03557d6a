# Q6. A phone's file opened with neither kit

**Found by** an independent tester (a model).

**It showed** for a phone that missed a second change of kit. The new kit called its file damaged, and the old was refused.

**Cause.** Every command offered its `--kit` to the server's lock, even an open one, and that refuses a replaced kit.

**Fix.** The kit is offered only to a locked server. A kit that does not open the file says that an older one may.

**Test.** `TestTheFileOfAPhoneThatMissedASecondChangeOpensWithTheKitOfItsTime`.

**Cost.** A command that has no use for its `--kit` no longer notices a wrong one. `unlock` still does.
