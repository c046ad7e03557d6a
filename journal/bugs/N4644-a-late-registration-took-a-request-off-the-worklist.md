# N4644. A late registration took a request off the worklist

**Found by** an independent tester (a model), in the fix of [N4526](N4526-a-request-after-a-move-back.md).

**How it showed.** A patient came back by a move alone, and a crossmatch was requested. An admitting registration over 6 hours later put the request in the stay that had ended.

**Cause.** What follows such a move went with it only while the stay had no arrival.

**Fix.** It goes with the move in either case. Vital signs from long before an arrival still wait for the move to be sorted, so that an old weight cannot enter a stay unseen.

**Tests.** `TestARequestAfterAMoveBackOutlastsALateRegistration`.

**Cost.** On a stored chart, such records move to the later stay. They go back if staff file the move as paperwork.
