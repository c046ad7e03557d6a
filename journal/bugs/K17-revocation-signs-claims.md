# K17. A server's revocation declared valid what had only been claimed

**Found by** a review.

**It showed**, in a test, as a revocation that allowed 99 positions which one faulty phone had reported and nobody had stamped. The stolen server could have filled them afterwards, with no review.

**Cause.** `RevokeServer` signed the whole extent, which takes any client's word.

**Fix.** It signs what a seal or a signature shows to exist, or two phones that are not revoked say they have. The revoked server's word on other servers' terms does not count. What is left out is named under `except`, and comes to review if it is real.

**Not fixed.** The revoked server's own signature for its own term is still believed, since otherwise real losses at the end of that term would vanish from the list of what is missing. A thief who alters the program can sign for a far position before the revocation. The site then shows a gap, and that server can seal content for it: the limit of K42.

**Test.** `TestAServersRevocationAllowsNoPositionOnOnePhonesWord`.

**Cost.** Real entries that one phone had reported, and left without handing over, need review.
