# N4451. With no custody, a write stays stamped after its phone's revocation is dismissed

**Found by** the simulator, with seed 9500359. [An earlier check](../independent-check-0.9.0.md) met it, and it had no id or test. **Open.** Nothing is lost.

**How it shows.** A server revokes a phone that it cannot reach, and dies. A second server stamps that phone's write again, and the first server is revoked. Another of the four phones is lost, and the operator dismisses the revocation.
The write is then never called safe, though three phones are left.

It fails with 53 seeds of 60. With custody it passes 150 of 150, and only the drill and the simulator can turn custody off. It passes 20 of 20 with six phones, with none lost, or with no dismissal.

**Cause.** Not known.

**Test.** The story `known/N4451.txt` is expected to fail.
