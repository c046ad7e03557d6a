# A backlog of posts waited for as long as the channel stayed nearly full

**Found by** a review of a drill's trace, and repeated in the simulated hospital: at 9 Mbit/s, a record of the outage's first seconds was unseen after 56 s.

**Cause.** A backlog went only while under half of the hub's window was in use, and news alone used more.

**Fix.** 3 kB of a backlog go with each turn's news, unless first copies are held up. That record now takes 11 s.

**Test.** `TestABacklogComesThoughNewsKeepsTheWindowOverHalfFull`.

**Cost.** On that channel, writes are copied in 1.8 s at p99, against 1.6.
