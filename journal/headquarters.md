# A mirror at headquarters

## The problem

A mirror behaved as a spare that never takes over. It and the leader each asked the other for a signed claim twice a second. It also pinged every 2.5 s, and synced every 3 s. It refused every read, so headquarters paid for a copy that it could not use.

## Idling

New entries are sent to a mirror unasked, so none of that was needed to keep the copy current.

| Habit | Now, while its link is up |
| --- | --- |
| The mirror asks the other servers | Every 15 minutes. It goes back to twice a second when the link drops, and for 10 s after an enrolment while its key is still on its disk. |
| The leader asks the mirror | Every 15 minutes, or at once if that introduces itself as no longer a mirror. Not asking at all was rejected: a locked leader gets its key from the addresses that it watches. |
| Pings | After 25 s. A server hangs up after 40. |
| Syncs | Every 2 minutes once one has brought nothing, and otherwise every 3 s |

| MB a day, from `ss` on loopback, with three idle phones | TCP payload | With 52 bytes of headers a packet |
| --- | --- | --- |
| 0.6.0, over 2 minutes | 365 | 432 |
| Now, over 2 minutes | 0.3 | 3.4 |
| Now, over 30 minutes | 0.8 | 2.7 |

These are single runs, and the four changes were not measured apart. Most of what is left is headers, TCP's own keep-alives among them.

The cost is that a mirror takes up to 28 s, and not 5, to notice a leader that lost power. A replacement does not wait for a mirror, but it does prefer one, so a mirror beside the site now joins such a rebuild later. A backlog's bodies can reach it up to 2 minutes late.

## The report

Forwarding the question to the leader would fail just when headquarters most wants an answer. So the mirror syncs if it can, and opens its own folder for reading, as a command does with a stopped server.
That server has heard no phone, so the standing comes from the leader's last sync. Nothing is cached: each report folds every chart, which is slow for a long mission.

## The site calls

A satellite terminal is behind address translation, so a mirror could seldom dial its site.

| Option | Why not |
| --- | --- |
| A reverse tunnel, inside which the mirror dials as before | Claims, keys and links would all work unchanged. But TLS inside TLS adds three round trips, and a claim's 3 s limit is about what one then takes. |
| **The site opens the link, both show their claims, and the mirror then speaks first** | Built. The protocol's handshake is bound to the TLS connection, and does not care who opened that. |

The claims come first so that no stranger can displace the true link. They also carry the leader's lock, and the key for a locked mirror.

We expected a link that is up for 20 s at a time to defeat TCP: while it is down the retries double, and soon are further apart than that. A limit on unacknowledged data is only on Linux, and a modem that acknowledges for the far end hides the fault from it.
A plain timeout would cut a link that is only slow. So the site asks for an echo after 3 s with no answer, and after 3 more it calls again beside the old link. Whichever answers first stays.

The test carries IP packets between two network namespaces at 256 kbit/s and 700 ms, drops them in silence while the link is down, and lets headquarters open no connection. Eight photos of 250 kB are written ahead of each allergy.

| The link is down for | Until the allergy is read at headquarters, in two spells |
| --- | --- |
| About 6 s, until the site notices | 3.1 s and 7.1 s; in an earlier run, 6.2 and 7.1 |
| 25 s more | 7.9 and 10.8 |
| 50 s more | 7.8 and 7.7 |

These are single runs on a busy machine. A new call takes about nine round trips, or 6.3 s, so little is left to gain.
With the second call turned off, and the link down for 3 and 12 s more, the four spells took 6.2 to 9.8 s. So its own gain is not shown here: TCP's retries, or the server's limit of 40 s on silence, came soon enough in each. It is kept for the case that was not run, a modem that acknowledges for the far end.

## Charts, and their log

The copy is opened as for the report, and given the leader's last standing, so the API's own handlers answer. With 100,000 records that takes 0.2 s for each request.
Readings are stored as a phone stores its own, and go to the site the same way. A server that finds such entries on its own disk takes them up, so they outlive a mirror's becoming the server.

The alarm is at 10 minutes, which leaves 5 of the 15 for a person to notice. The last contact is stored outside the encrypted store, since a mirror that restarts after its site has gone is locked, and that is when it matters.
