# B6. A replaced join link and a revoked sign-in worked again

**Found by** an independent tester (a model).

**It showed** at a site with a spare, after one reboot of each server.

**Cause.** Only the server that made a slip or a sign-in knows of it. Another server cancelled what it knew of, which was nothing, and reported success.

**Fix.** Two records end them by name. A cancellation with no slip adds to the generation of its name, and `invite` records one wherever the site has had another server. `--revoke console` records a sign-out, and each sign-in stores how many of those its server knew of.

**A wrong first design** went by that count alone. A blank replacement knows of none, so the operator would have been signed out in the middle of a rebuild. A sign-out that is news now spares a sign-in that is younger than it. Ages are compared, and not times, since a replacement's clock is often wrong.

**What it broke.** A new site's first server has no roster until its first term, so it refused to invite before then. `TestSharesOverLoopback` showed that. Such a server now knows that it is the only one.

**Tests.** `TestASlipAndASignInThatAnotherServerEndedStayDead`, `TestASignInToABlankServerOutlastsNewsOfOlderSignOuts`.

**Cost.** One roster record for each slip at a site that has had two servers. `invite` there needs an open term, so a blank server that no phone has reached refuses it.

**Left.** Two copies of one server's disk have one key, so a site that has had no other server records no such cancellation. A slip that only the newer copy made outlives one remade on the older.
