# N601: a change of kit revokes a spare that already had the new kit

Since [fixed](N601-early-spare-is-revoked.md); also listed as R26. It was found while mending the like fault of a leader, in [N584](N584.md). No record is lost.

A change of kit revokes each server on the roster, unless the roster shows that the new kit made it. Only a term's opening has a server's certificate, and a spare has opened no term.
So a spare that follows the leader between its restart with the new kit and the end of the change is revoked. `--kit` gives a new key only to a server of an earlier kit, so this one needs an empty folder.

That window is a few seconds, unless the change is interrupted or waits for a rebuild. The fix is to put the kit in the roster's record of each spare, which changes a stored format.

**Test.** `TestASpareThatTookUpTheNewKitEarlyIsNotRevokedByTheChange` was expected to fail, until [the fix](N601-early-spare-is-revoked.md).
