# Finding out that a server has restarted

A server that loses power closes no connection. It could stamp again 1.6 s after it started, but the last phone came back at
5.7 s: 2.5 s of silence before a ping, and 2.5 s more for the answer. The target is 3 s.

| Option | Why not |
| --- | --- |
| Ping more often | Pings are 0.2% of the airtime on an ordinary day, and that grows in proportion. |
| Give up sooner | A hang-up abandons transfers and costs a handshake, just when the channel is full. |
| Dial again, and change over if the new link opens first | TLS is answered apart from the server's loop, so one pause there would move every phone. |

We built none of those. A phone whose ping is overdue keeps its link, and says `Hello` on a second one. The `Challenge` already carries
the server's term, so the protocol is unchanged. Only a different term makes it hang up. The enquiry ends as soon as the first link speaks, and on a full
channel the late answer is ahead of it in the queue. A phone whose receipt is overdue pings at once.

On a quiet machine, with seeds 21 to 23:

| Seconds after the server starts | Before | After |
| --- | --- | --- |
| Every waiting write is in | 5.6 to 5.8 | 1.8 to 1.9 |
| The last idle phone is back | not timed apart | 2.8 to 3.0 |

The price is a second handshake for each phone at a real restart: 360 for 180 phones. The drill starts the server 0.1 s after it died.

Patience used to be four times the handshake's time, for the life of the link. The simulator found a phone that stalled in its
handshake, and later sat on a dead link for 35 s. It is now bounded, and follows recent pings.
