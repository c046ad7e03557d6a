# N50. A thief's writes lost their flag if the phone was revoked twice

**Found by** an independent tester (a model).

**It showed** when the night's revocation of a phone had not reached the replacement, and the day's operator revoked that phone and the old server.

**Cause.** A void revocation was passed over if the phone was revoked already, and with it the narrower list of what to trust.

**Fix.** Only what both trust is trusted.

**Test.** `TestAVoidRevocationThatComesAfterAValidOneStillFlags`.

**Cost.** A thief with the old server can have a revoked phone's sound records flagged, until they are accepted. They stay in their charts.
