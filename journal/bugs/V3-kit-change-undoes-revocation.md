# V3. A change of kit undid safe revocations

**Found by** an independent tester (a model).

**It showed** as a stolen phone and token that worked again, after a replacement that had not heard of their revocation changed the kit.

**Cause.** No unseen act of any server of a replaced kit had force, since a thief can make such servers without end.

**Fix.** The servers that the change names are finite, so they count as ordinarily revoked: their ends of tokens stand, and their revocations of phones hold until dismissed. If the phone was given the new keys meanwhile, the server that gave them says to change the kit again.

**Test.** `TestAChangeOfKitLeavesInForceTheRevocationsOfServersThatItNames`.

**What failed, or was set aside.** The first version took any change's list. But a second change names the servers that a thief has made since the first, and would have put his revocations of every phone in force. Only the change that ended a server's kit counts now.

**Cost.** A thief's server that was on the roster before the change can shut phones out once, as a stolen server can. A revocation by an honest server that the change never heard of is still only held: nothing tells it from a thief's.

**Why that rest has no fix.** In one history, the night shift makes a replacement with the old kit, and revokes a phone on it. In the other, the kit's thief does the same. The records and their certificates are alike, and neither server is known to the change.
Putting the first in force puts the second in force too, and the thief can then shut out every phone, again and again. The same test holds that he cannot.

It is a limit of promise 7. `TestAChangeOfKitHoldsTheRevocationOfAServerThatItNeverHeardOfUntilItIsMadeAgain` tests the remedy.
