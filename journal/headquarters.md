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
