# N4451. With no custody, a write stays stamped after its phone's revocation is dismissed

**Found by** the simulator, with seed 9500359. [An earlier check](../independent-check-0.9.0.md) met it, and it had no id or test. **Fixed.** Nothing is lost.

**How it shows.** A server revokes a phone that it cannot reach, and dies. A second server stamps that phone's write again, and the first server is revoked. Another of the four phones is lost, and the operator dismisses the revocation.
The write is then never called safe, though three phones are left.

It fails with 53 seeds of 60. With custody it passes 150 of 150, and only the drill and the simulator can turn custody off. It passes 20 of 20 with six phones, with none lost, or with no dismissal.

**Cause.** The author had only the index of its write's page, which marks the page as one that it has had. A sync takes such a phone to have dropped the bodies for want of room, and does not send them. With custody, keepers are sent their copies apart from syncs. With none, the third copy never came.

**Fix.** With no custody, a sync sends a page again if it has an unsafe write, the phone lacks its bodies, and they fit. It is the refill that a phone which keeps everything already had, with the same pauses.

**Test.** The story `with-no-custody-an-author-that-has-only-its-index-is-sent-its-page`, which failed before.

**Cost.** None with custody.
