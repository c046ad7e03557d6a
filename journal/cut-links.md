# Links that keep being cut

## Resuming uploads

A cut transfer started again, so a page larger than any connection never came. To see whether it mattered short of that, 60 phones were each cut every
few seconds all through a rebuild of 300,000 events. Uncut, it fetches 8.4 MB. These are single runs on a busy machine.

| Channel | A cut every | Floor, s | 0.2.0, s | Fetched, MB | Resumed, s | Fetched, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 5 Mbit/s, all phones roaming together | 3 s | 18.9 | 24.6 | 10.2 | 20.5 | 8.4 |
| 4 Mbit/s | 3 s | 23.7 | 31.9 | 9.4 | 28.4 | 8.5 |
| 2 Mbit/s | 5 s | 47.3 | 87.4 | 13.4 | 53.3 | 8.5 |

It did. The choices:

- **By content, not by transfer.** The server names what it kept by length and hash, and any holder whose answer starts that way sends the rest. Pages are the same bytes on every phone, so
  nobody waits for the phone that left, the phone keeps no state, and a forged start matches no honest answer. Asking for byte ranges of a page would not have covered tails or outboxes.
- **Telling who understands.** Messages are arrays of fixed length, and an unknown kind ends the connection. But 0.2.0 ignores a `Got` for a transfer that it does not have, so the phone says its revision in one.
  The independent check's acts with cut links, large bodies and long backlogs passed with 0.2.0 phones on this server, and the reverse.
- **Downloads still start again.** A large body is stamped over such links, and not safe until one lasts.

An outbox that grew between tries was other bytes each time, so a batch is now sent again unchanged. Its shorter batches made the simulator report a false `whole`, in 10 of 3,000 schedules.
A request for an outbox could overtake word that its stamped writes were safe. They were sent again, and counted as the local writes that the phone had declared. By reading, 0.2.0
has the same fault when such writes fill a batch, as one large body does.

## Live writes

In those drills a write's p99 was 2 to 3 s. The writes of a phone that has just connected go up by grant, and uploads that were under way took all the room until one ended. They now go first, and a phone
that loses a good link dials again without resting. At 4 Mbit/s the p99 fell from 1,961 to 709 ms, of which 300 are the cut itself.

## The write that stayed local for 75 s

Seven phones wrote for 150 s through the check's relay, on links of 100 bytes to 1 MB of which one in eight hangs. One write in 207 passed 60 s, so it could be reproduced.

I guessed at the rests between dials, and then that a large page used up each link before the receipt came. Resuming changed nothing: the mean wait was 4.9 s before and 5.0 s after. So each phone logged where its time went.

| Seconds, over all phones | Before | A second link settles it |
| --- | --- | --- |
| Waiting on a link that hung after its welcome, 5 s or more each | 401 | 224 |
| On a dial that hung, 10 s each | 320 | 434 |
| On a link that hung before its welcome, 8 s each | 56 | 56 |
| Resting | 142 | 191 |
| A write's wait: mean, and worst | 4.0, 36 | 3.5, 41 |

It was a run of timeouts, and nothing was stuck. The phone already opened a second link when a ping was overdue, but acted only if the term had changed. Now an answer in the same term also ends the first link.
In a drill that dropped half the phones' replies in mid-rebuild, that took the p99 from 3.7 to 1.4 s. On the relay the gain is within the noise, since most second links are cut too, and more dials mean more that hang.

The 10 s for a dial stays. Racing a second one would add handshakes just when a storm of them has filled a slow channel, and a real link seldom hangs within its handshake. So on such links a write could still wait most of a minute, until [an early dial was given less](bugs/K35-hung-dials.md).
