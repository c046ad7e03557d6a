# K17. A server's revocation declared valid what had only been claimed

**Found by** a review.

**It showed**, in a test, as a revocation that allowed 99 positions which one faulty phone had reported and nobody had stamped. The stolen server could have filled them afterwards, with no review.

**Cause.** `RevokeServer` signed the whole extent, which takes any client's word.

**Fix.** It signs what a seal or a signature shows to exist, or two phones that are not revoked say they have. The revoked server's word on other servers' terms does not count. What is left out is named under `except`, and comes to review if it is real.

**A limit of promise 7.** The revoked server's own signature for its own term is still believed. A thief who alters the program can sign for a far position before the revocation. The site then shows a gap, and that server can seal content for it. `TestPositionsOnARevokedServersOwnWordAreAGapAndWhatFillsThemIsAnException` holds the server to that limit. It replaces a test that asked for those positions to be void.

**The attempt.** I allowed only what an index or two phones bear out. That test then passed, and `TestWhatARebuildLostIsStillSaidAfterEachLaterStep` failed: real losses at the end of the term became void, and vanished from the list of what is missing. A checkpoint whose last entries are lost, and a thief's that had none, look the same. To hide a real loss is worse. The thief gains only time by it, since the phone that carries his signature could as well have carried his entries.

**A second attempt**, once void positions could stay listed as missing (N241). With the server's word for its own term taken as a mere claim, both tests passed. I did not keep it, for two results:

- An honest phone that brought the lost last page after the revocation had its 8 saved entries held for review, and the checkpoint that had matched was dropped.
- A thief who sealed one entry at position 100, in place of a checkpoint, could still fill position 50 afterwards.

**Why no rule can end it.** Take a position that the revoking server knows of and lacks. What comes there later has the revoked key's seal, and nothing else, whether a late phone brings it or the thief.
All that the server knew before was signed by that key too. So it must take both or neither, and with neither the pages of every late phone leave the charts.

**What the server now says.** A revocation records what its server held. `except` counts, on every later server, the entries that came afterwards at other positions which that key may seal (`TestWhatAStolenKeyPutsInAGapIsAnException`).
The line stays, even if an honest phone brought them.

**Test.** `TestAServersRevocationAllowsNoPositionOnOnePhonesWord`.

**Cost.** Real entries that one phone had reported, and left without handing over, need review.
