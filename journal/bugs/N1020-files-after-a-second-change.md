# N1020: a second change of kit locked the files from before it

**Found by** an independent tester (a model). 0.7.0 has it.

**How it showed.** Kit 3 opened no handover file or USB copy that was made under kit 2, though nobody had revoked a server.

**Cause.** The first change counted as a revocation, so files were sealed for kit 2's root secret, which kit 3 lacks. But a server of kit 1 never had kit 2's shared key.

**Fix.** A phone seals for the shared key unless a revoked server may have that one.

**Not changed.** A later kit's USB copies stay private, and the guide now says so. The server that changes the kit writes the whole copy again, and rival kits would otherwise share one folder's name.

**Test.** `TestAPhonesFileFromBetweenTwoChangesOfKitOpensAfterTheSecond`. The test of a file that needs the kit of its time relied on this bug, and now revokes a server first.

**Cost.** None.

## An attempt at the USB copies, which stay open

Each kit was given a shared copy, as the first has, under the key that later kits inherit. Its folder was named for a key derived from that one, so rival kits' names differ. A server went back to a private copy once a revoked server might have the key.
The expected-to-fail test then passed, as did the other 35 end-to-end tests in the files that use a stick. Two more trials, with real programs, went against it.

| Trial | Today | With the attempt |
| --- | --- | --- |
| Kit 3 opens a stick of kit 2 | No | Yes |
| Kit 4 opens a stick of kit 3 | No | No |
| A server of kit 2 is stolen with 18 records, and unlocked. Its replacement writes 15 more to a stick, which the thief gets. Records that the thief reads | 18 | **33** |
| The same, if the stolen server was revoked first | 18 | 18 |

The second row is probably because a server starts its copy before the roster has the new kit in force, and could be mended. The third is in the design: a key that any server can hand to the next kit is one that a stolen server has too.
The first kit has that limit already, but later kits' sites would lose a protection that 0.7.0 gives them, and they are the ones that have had a theft. So it was left out.

Two other designs were not built. The server that makes the change could put its own copy's key in the new kit, but that lengthens the printed kit, and opens no stick of a server that it replaced.
The new kit could hold the old one's root secret, but a change must work with the old kit lost.

The bug loses nothing while the server has the history, since it writes a whole copy under the new kit. It is a limit of promise 7, and `TestAStickFromBetweenTwoChangesOfKitOpensOnlyWithTheKitOfItsTime` tests the refusal and the remedy.
