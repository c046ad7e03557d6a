# N1063: phones that a thief had revoked could never unlock a server again

**Found by** an independent tester (a model). It came of R16's fix. A server barred the day shift before it heard that their revoker was itself revoked. They stayed barred after the dismissal.

**Cause.** An empty list of phones to bar was taken for a roster that had yet to come.

**Fix.** The roster tells "nobody" from "not known", and so does a leader's claim to a standby. A standby that still bars someone draws a warning.

**Wrong guess.** The first fix went only by the roster's word to start barring. The tester's script still failed, since the thief's server had given that word.

**Test.** `TestBarringNobodyDiffersFromNotSaying`.
