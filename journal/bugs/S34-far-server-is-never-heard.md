# At a round trip of over a second, servers never heard each other

**Found by** three independent testers (models), on 0.8.0. **Fixed.**

**How it showed.** Records were copied, but at 1.1 s a mirror kept its key on its disk, or stayed locked after a restart, and missed a failover. At 1.2 s a spare took over when its link dropped once, and led beside its leader for good.

**Cause.** One limit of 3 s covered the connection, its handshake and the question, which are three round trips. Each try began again from nothing.
Behind that were two more: an answer counted for 1.5 s, though the next could not come for 1.7, and a spare waited for less time than a new connection takes.

**Fix.** [Each limit goes by the measured round trip](../a-link-is-as-fast-as-it-measures.md).

**Tests.** `TestAServerBehindASatelliteIsSeenAndGivesAKey`, `TestAServerIsSeenAgainAfterItsPathHasGrownLong` and `TestOneSlowAnswerDoesNotKeepAServerSeen`, in simulated time.

**Cost.** A far spare takes over four round trips later. A handshake that hangs is given up after 10 s, and not 3.

**What is left.** A server that starts, or wakes from a pause, waits only about a second to hear who leads. One with a far peer can so lead for a few seconds, until it hears.
