# K22. `as_of` was later than the truth by the network's delay

**Found by** the outside check.

**Ending.** Fixed. The rest is impossible, or no fault.

**Cause.** A message was taken to be as new as its arrival, unless a silence came before it.

**The first fix** took off the connection's shortest round trip. That failed for a path that became slow after the handshake, whose shortest trip was an old one.

**Fix.** No delay is estimated. A phone that has sent all its writes adds an `Echo`: the last time that the server told it, and how long ago that came. It cannot have spoken before
their sum, and `as_of` is no later than that, less a thousandth for the phone's clock. That does not count towards `stale`, so a slow handshake in a crowd makes no site stale.

**Tests.** `TestAsOfDoesNotPassAWriteThatIsOnASlowPath`, `TestAsOfDoesNotPassAWriteOnAPathThatHasBecomeSlow`.

**A cut-off server says `whole` for 10 s.** Until a ping is overdue, being cut off and having idle phones give a server the same inputs. It says what it knows: `as_of` stops at the last word from each phone, and the claim holds as of then. An `as_of` that is early is still true.

**Cost.** One more kind of message, of about ten bytes. A phone adds it to what it is sending anyway, at most five times a second, and the server answers one in 5 s. `as_of` is earlier by a round trip, and up to 0.2 s.
