# K22. `as_of` was later than the truth by the network's delay

**Found by** the outside check.

**Ending.** Fixed for a steady delay. Open for one that grows. The rest is impossible, or no fault.

**Cause.** A message was taken to be as new as its arrival, unless a silence came before it.

**Fix.** `as_of` goes back by the connection's shortest round trip. That does not count towards `stale`, so a slow handshake in a crowd makes no site stale. Test: `TestAsOfDoesNotPassAWriteThatIsOnASlowPath`.

**Open.** The same measure fails for a path that becomes slow after the handshake, since its shortest trip is then an old one. An idle link has no other round trip to go by: a phone's ping has no time and echoes nothing, and its form cannot gain a field. It needs a new message. Test, expected to fail: `TestAsOfDoesNotPassAWriteOnAPathThatHasBecomeSlow`.

**A cut-off server says `whole` for 10 s.** Until a ping is overdue, being cut off and having idle phones give a server the same inputs. It says what it knows: `as_of` stops at the last word from each phone, and the claim holds as of then. An `as_of` that is early is still true.

**Cost.** `as_of` is earlier by a round trip.
