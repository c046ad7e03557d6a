# N4258, N4259. `site-lost` ignored a correction, and repeated itself on another machine

**Found by** an independent tester (a model), before 0.9.0. **Fixed.**

**N4258 showed** when a named survivor turned out to have been taken, and the operator ran the command again without it. It reported success, and only wrote that phone off, so its thief's dose was saved. An earlier `--at` was dropped in silence too.

**Cause.** Once survivors were named, the command went straight on, and never read its flags.

**Fix.** Until the recovery has finished, another list of phones or servers is previewed and carried out like the first. Another time is refused, with the reason: the revocations give the first, and survivors have already vouched by it. After the finish, leaving out a kept server is refused, as leaving out a phone was.

**N4259 showed** when the server that had taken the site's place died, and the line that ran it was used on a blank machine. Every phone enrolled since was revoked, and every record since left the charts for review.

**Cause.** Only the folder remembered that the recovery had finished.

**Fix.** The roster does too, under the kit's signature, so that a stolen server cannot pass its own raid off as finished. A machine that finds its choice there only serves. It looks again at each step, since the first phone to call may not have heard.

**Tests.** `TestASurvivorCanBeStruckOffUntilTheRecoveryHasFinished`, `TestTheSameLineOnAnotherMachineRevokesNothing` and `TestARepeatedChoiceIsRefusedIfItLeavesOutAKeptServer`.

**Cost.** About 300 bytes of roster for each recovery. What a struck-off phone had vouched for meanwhile stays believed, and the preview says so. A change of kit ends the guard.
