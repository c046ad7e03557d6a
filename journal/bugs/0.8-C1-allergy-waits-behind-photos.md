# C1 of 0.8.0: an allergy waits behind photos

**Found by** reading other apps' public bug reports, and trying each here. **Fixed.**

**It showed** at 128 kbit/s: an allergy took 75 s behind six photos, while the server said that nothing was missing. A mirror's link did the same.

**Cause.** A phone sends its writes in order, and signatures covered whole bodies. A mirror's sync sent pictures among its pages.

**Fix.** [A picture follows its record](../a-picture-follows-its-record.md). A mirror gets large bodies at the end of a sync.

**Tests.** The stories `pictures-delay-no-record`, which fails on 0.8.0's code, and `pictures-of-an-outage-hold-up-no-backlog`.
