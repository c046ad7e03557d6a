# A later write that was put in the past

History is in the order of terms. An outside check made BP 125 safe, sent BP 70, and read 70, then 125. It did so in three ways:
a frozen leader that woke after its spare took over, a restored backup, and a blank server that met a phone which had slept through two
restarts. In each, a server stamped in a term that sorted below one already used.

## Options

| Option | Why not, or why |
| --- | --- |
| Wait for most phones before opening a term | Care must not wait, and a night shift is never most phones. Not built. |
| Order overlapping terms by stamp time | Positions, pages, chains and what an author had seen all assume term order, and one wrong clock would reshuffle saved history. Not built. |
| Number = the highest known + the time since it opened | Meant to recover after a fast clock. But an opening's time never goes back, so it recovers no sooner, and quick restarts make it drift. Not built. |
| **Number = the site's age in quarters of a second, or the highest + 1** | No wait and no message. A wrong clock gives exactly the old behaviour. It costs long numbers. |

Quarters, since a server can restart several times in a second and each restart takes at least one number. 31 bits last 17 years, and a clock beyond that is ignored.

The clock does nothing for a term that is already open. So the host checks, before every input, whether the process has stood still for 2 s, and the server
then ends its term. Where two servers really do lead at once, nothing can be known without the caller's help. It may send its last position, and the
clinical fold does not go by term order.

## What failed

- **Ending the term and keeping the roll call.** It seemed a waste to hear every phone again after a short freeze. The simulator called `whole` false in 6 of 150
  schedules, as it holds a new term to a new roll call. It is right: the freeze was long enough for another server to have had the phones.
- **News of a term is no longer always higher.** A server that fills a page now jumps above a rival that it has not heard of. So the roll call is ended by
  any new term above the one in which the roll call began, and not above the open one. Found by reading.
- **A phone's word of a term was believed up to 64 numbers ahead**, which had become 16 seconds. A drawn schedule with a damaged roster and a server one hour
  fast broke the order. The bound is now two years ahead of the clock (`rumour-of-a-fast-clock.txt`).
- **The first test of the frozen leader passed with the fix turned off.** Its 125 came from a phone, whose message also waited in the frozen server's socket and
  got the earlier stamp. It now goes to the spare alone, and the test fails without the fix.

## On real processes

Two servers and three phones on loopback. One API caller sent each write to either server, at random, until it got 201. Each history had four faults of 4 to 11 s,
two in three a freeze and the rest a kill, and about 120 writes. The driver was not committed.

| Build | Histories with a write out of order |
| --- | --- |
| Clock numbers, the freeze check and the lost-spare check turned off | 3 of 20 |
| With them | 1 of 20; and 3 of 20 repeats of that schedule |
| And a server yields to one that has the phones **before either has a term** | 0 of 40; and 0 of 20 repeats of that schedule |

In an earlier run of the last row, 57 histories ended in order and 3 did not end. The two that I examined had a frozen server when the shell that had started the run exited, as in [two servers](two-servers.md#what-failed).

I had thought the second row would be zero. After a freeze of about 4 s the spare has taken over but has no term yet, and the leader wakes with its phones and no
term. Neither outranked the other, so both opened one, and for half a second the caller wrote to both.

## Which clock

The number first went by the earlier of the server's clock and the phones' vote, to guard against a fast server. Soak seed 21,171,607 set every phone an hour
slow. A spare took over and opened a term on its own right clock; the frozen leader woke, outvoted, and opened one below it.

I first weighed this as a trade: trust the vote and slow phones break the order, or trust the server and a fast one does. I spent some time on carrying a fast
term's lead forward in the roster, and on having phones carry the count. Both only move the failure to a server that has not heard of the carrier.
Then a test showed that there was no trade. **Votes were counted only once a term was open**, so every server's first term had always gone by its own
clock, fast or not. The vote had only made a server disagree with itself.

No evidence that needs no clock exists here, short of hearing all but two phones, and care must not wait for that. So the server's own clock numbers terms, and gives
way only to evidence: the kit's date, a known term, or a lead that no time zone explains. Votes are now counted before the first term.

One clock was made wrong in a story with two servers: the second is blank, and the only phone that reaches it slept through the first's term. The table has the stories of 10
in which a write was put before an earlier safe one. The site was seconds old, so a server that is an hour slow is earlier than its kit. The driver was not committed.

| Wrong clock | Before | Now |
| --- | --- | --- |
| The phones: an hour slow, an hour or a year fast, or unset | 0 | 0 |
| The first server: an hour slow, or unset | 0 | 0 |
| The first server: an hour fast | 10 | 10 |
| The first server: a year fast | 10 | 0 |
| The second server: an hour slow, or unset | 10 | 0 |
| The second server: an hour or a year fast | 0 | 0 |

The seed's own story is kept as `slow-phones-outvote-a-server.txt`. Always taking the later of the two clocks fails the year-fast row. What remains is a server that is wrong by
hours, in a way that nothing signed contradicts. From inside, that is the same as phones that are wrong the other way, so a rule can serve only one of the two.

## Who leads

The higher term used to lead. A spare that no phone can reach gets the higher term whenever its link drops, and the field server then yielded to it. Servers now rank by
phones in touch, then by having had any, then by term. The middle rule keeps the field server leading through a night with every phone closed. A margin (twice as many
phones, or else the term) was dropped on paper: with three servers it makes a ring in which all yield.

Ranking is not enough, since a restarted field server has no phones yet and follows the other. So a spare completes the handshake, tells the phone where the leader is, and counts the
enrolled phones that come back. An HTTP redirect would be simpler, but a browser's WebSocket follows none; relaying the link breaks its TLS binding. The spare first holds the request
for 2 s, so that phones which know the leader pay nothing, and have built up no rest from this address when it takes over.

## Why the simulator had missed these

It already froze, restored and blanked servers. But it checked only an author's own order and what an author had seen, and BP 70's author had seen nothing. It sent outside
writes only to the server in the highest term. And its partitions cut servers from phones and from each other together, and healed before liveness was judged.

It now judges that a write sent after another was safe is not stamped below it, and draws freezes with a waiting write, oversleeping phones, and a server that only servers reach.

| Turned off | Caught in 400 schedules |
| --- | --- |
| The clock in a term's number | 12 |
| The freeze check | 6 |

## One key, two events

A server cannot refuse a key whose first write is on phones that are away, short of refusing all API writes until it is whole. Keeping only the first would silently drop a record that was
confirmed with 201. So both stay, the index notes any key with two events, and the status and the next request name them.
