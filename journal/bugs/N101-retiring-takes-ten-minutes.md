# N101. `retire` can take ten minutes

**Found by** an independent tester (a model), with one photo and one of seven phones switched off. **Only slow, and left so.**

**Cause.** It is the wait that [A10](A10-fifth-phone-never-retires.md) chose: longer shares get two sync periods before plain copies are made. A share grows only when its phone syncs,
and the absent phone's was needed. The retirement then ends by itself, and nothing is at risk meanwhile.

**Why it stays.** A server cannot tell a phone that is off from one that is asleep until its next sync. With no wait, every leaver at a large site would have all its history copied three times.
The manual now gives the time.
