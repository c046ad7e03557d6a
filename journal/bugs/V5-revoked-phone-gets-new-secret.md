# V5. A revoked phone was given the new kit's secret

**Found by** an independent tester (a model).

**It showed** when that phone reached a blank replacement first. It then unlocked the server alone.

**Cause.** Keys followed the server's certificate, even while its roster lacked the change of kit, and so every revocation before it.

**Fix.** Only the keys of the kit in force on the roster are dealt. See [the design](../locks-and-dealing.md).

**Test.** `TestARevokedPhoneThatComesFirstIsNotGivenTheNewKitsSecret`.

**Cost.** A replacement that has met only phones which missed the change encrypts holders' copies and the access log with the earlier kit's keys, until it hears of the change.
