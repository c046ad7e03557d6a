# N360. A valid sign-in's writes were flagged by a sign-out from before it

**Found by** an independent tester (a model), in [K44](K44-old-disk-honours-revoked-token.md)'s fix. **Fixed.** No release had it.

**It showed** when an operator signed in at a blank replacement, and wrote before the phones with an older `token --revoke console` had come.
The sign-in went on working, but that write and every later one was in review, as from a revoked token.

**Cause.** Two rules. A sign-in at a blank server is ended only by a younger sign-out. But its writes were held to every sign-out that the server lacked at the first of them.

**Fix.** Such a sign-in has its time on the roster, and an older sign-out flags nothing.

**Tests.** `TestASignOutFromBeforeASignInAtABlankServerFlagsNothing`, and `TestTheRosterHoldsASignInToTheSignOutsThatEndIt`, which holds the two rules to each other.

**Cost.** Key 111 has a fourth field. Like the sign-in itself, the answer rests on two servers' ideas of the site's time.
