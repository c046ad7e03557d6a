# N4101. What waits on the links is bounded only for each

**Found by** a review. It was shown in tests of the host, and not on real processes.

**How it showed.** With its disk hung, a server read all 400 MiB that ten links offered. Each peer that stopped reading could have 32 MiB waiting for it, whatever the number of peers.

**Cause.** The queue of inputs was bounded in messages, and the loop went on taking them while it could not drain. `sendqueue.Limit` is for one link.

**Fix.** Links read at most 32 MiB of long messages beyond the last drain. A short one never waits, so pings and handshakes are timed as before. The send queues share a pool of 128 MiB, beyond which the longest is cut off.

**Tests.** `TestLinksReadOnlySoMuchWhileTheDiskHangs` and `TestPeersThatStopReadingHoldNoMoreThanThePoolTogether`.

**Cost.** None in ordinary use, since long messages are paced. Each link can still hold the one message that it has read, of up to 1 MiB.
