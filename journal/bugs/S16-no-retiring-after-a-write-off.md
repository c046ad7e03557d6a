# S16. After a write-off, a phone with a share of the loss never retired

**Found by** two independent testers (models), on 0.8.0. **Fixed.**

**It showed** as a phone that was still retiring two days later, at a site that was `whole`. Every phone has a share of each coded page, so one lost page kept them all.

**Cause.** A share counted as a body, and a body that was written off can never become safe. The simulator excused this on purpose, since a late phone could make the share enough.

**Fix.** The leaver gives such shares to the server, as it already did at a closing, and erases itself once they are on the server's disk. The simulator's excuse is gone.

**Not chosen.** To drop the shares, which closes a way back. To pass them to another phone, which needs a new message and a new kind of duty: a share's symbols are named after its phone.

**Test.** The story `leaver-has-shares-of-a-written-off-page`, in which a lost phone then turns up and the page comes back. Every drawn story now demands that such a retirement ends.

**Cost.** Those shares are then on no phone. They go to each spare, mirror and USB copy at its next sync. If all of those are lost with the server before a lost phone turns up, what was written off stays lost.
