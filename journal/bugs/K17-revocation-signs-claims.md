# K17. A server's revocation declared valid what had only been claimed

**Found by** a review.

**It showed**, in a test, as a revocation that allowed 99 positions which one faulty phone had reported and nobody had stamped. The stolen server could have filled them afterwards, with no review.

**Cause.** `RevokeServer` signed the whole extent, which takes any client's word.

**Fix.** It signs what a seal or a signature shows to exist, or two phones that are not revoked say they have. The revoked server's word on other servers' terms does not count. What is left out is named under `except`, and comes to review if it is real.

**Not fixed.** The revoked server's own signature for its own term is still believed. A thief who alters the program can sign for a far position before the revocation. The site then shows a gap, and that server can seal content for it. `TestAServersRevocationAllowsNoPositionOnItsOwnWord` is expected to fail.

**The attempt.** I allowed only what an index or two phones bear out. That test then passed, and `TestWhatARebuildLostIsStillSaidAfterEachLaterStep` failed: real losses at the end of the term became void, and vanished from the list of what is missing. A checkpoint whose last entries are lost, and a thief's that had none, look the same. To hide a real loss is worse. The thief gains only time by it, since the phone that carries his signature could as well have carried his entries.

**Test.** `TestAServersRevocationAllowsNoPositionOnOnePhonesWord`.

**Cost.** Real entries that one phone had reported, and left without handing over, need review.
