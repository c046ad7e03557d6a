# V2. A ready standby was put away with the key to everything

**Found by** an independent tester (a model).

**It showed** after an upgrade in the guide's order: the standby, with the stick or the locked server, gave 50 of 50 records.

**Cause.** A standby locked its disk only while it heard a fully locked leader, and nobody recorded whether it had.

**Fix.** Every server says which of three locks its disk has, and takes its leader's. So after a change of kit a standby's key leaves its disk at once. The roster keeps a standby's lock. An open one is `unlocked` and not `ready`, and any that is not fully locked draws a warning. See [the design](../locks-and-dealing.md).

**Test.** `TestAStandbyIsWarnedOfUntilOnlyTheNewKitOpensIt`, and a step of `TestTheSiteKnowsWhetherItsStandbyWouldWork`.

**What failed, or was set aside.** Locking at once in an upgrade from 0.6.0 was not built: no phone has the secret yet, so the standby could not take over.

**Cost.** Such a standby must be switched on a second time.

**Open.** The same is so of one that is prepared before three phones have joined. `TestAStandbyThatIsPutAwayBeforeItsLeaderIsLockedKeepsNoKey` is expected to fail.
A machine that is off cannot be changed, and one that locked itself sooner could need the kit when it is called on.
