# B1. Revoking a server undid the revocations that it had made

**Found by** two independent testers (models).

**It showed** as a stolen phone that read and wrote again, and a revoked token that exported everything, under a bare `whole`.

**Cause.** A server's revocation lists the roster records that the revoking server knows of, and the roster skipped all others of that server. Acts that only another shift held went with them, in silence: revocations, and also settings, wards, write-offs, retirements, closings, standbys, acceptances and cancelled slips.

**Fix.** `roster/void.go`. A void end of a token, sign-in or slip stands. A void revocation of a phone shuts the phone out, and is held. Any other void act is held, and is not in force. Held acts are named under `except` and by `review acts`, until an operator makes them again or dismisses them. To confirm a held revocation keeps the flags on what the phone got in meanwhile.

**Not chosen.** Letting every void revocation stand, since a thief with the old server could then end every phone for good. A dismissal covers all of that server's revocations of that phone, so he cannot shut it out twice either. Nor is there a way to accept a held act as it is: a thief's closing would erase the phones, and making the act again runs its usual checks.

**Test.** `voidacts_test.go` in `core/server`. The simulator stopped checking acts once any server was revoked, which hid this. That excuse is gone, and it now draws acts that only absent phones hold, and two revocations of one server.

**Cost.** A new kind of roster record, and two commands. A thief with the old server, and a phone in range to carry its roster, can shut each phone out once until an operator dismisses that, and can end tokens that existed before the theft.
