# V2. A ready standby was put away with the key to everything

**Found by** an independent tester (a model).

**It showed** after an upgrade in the guide's order: the standby, with the stick or the locked server, gave 50 of 50 records.

**Cause.** A standby locked its disk only while it heard a fully locked leader, and nobody recorded whether it had.

**Fix.** Every server says which of three locks its disk has, and takes its leader's. So after a change of kit a standby's key leaves its disk at once. The roster keeps a standby's lock. An open one is `unlocked` and not `ready`, and any that is not fully locked draws a warning. See [the design](../locks-and-dealing.md).

**Test.** `TestAStandbyIsWarnedOfUntilOnlyTheNewKitOpensIt`, and a step of `TestTheSiteKnowsWhetherItsStandbyWouldWork`.

**What failed, or was set aside.** Locking at once in an upgrade from 0.6.0 was not built: no phone has the secret yet, so the standby could not take over.

## The rest of it

One that was prepared before three phones had joined, or early in an upgrade, still kept its key. We had thought that locking it sooner could make it need the kit when it was called on.
That was wrong. A leader waits for three phones because it must restart with any of them away. A standby does nothing until a phone comes, and every phone that has met a server of this release has the secret.

So a standby now locks its disk as soon as it hears a leader. Refusing to prepare one until the leader is locked was the other option. It would leave a site of two phones with no standby, and would have to undo a folder that already had the key.

**Tests.** `TestAStandbyThatIsPutAwayBeforeItsLeaderIsLockedKeepsNoKey`, which was expected to fail, and `TestAStandbyOfASmallSiteTakesOverWithNoKit`.

**Left.** In a change of kit, a standby yields to the old kit's secret for as long as its leader does, since some phones have no other. The console warns until it is switched on again.
