# Two servers, and the host around the deciding code

Terms already make two leaders safe. What is left to the host is liveness: noticing in time that a leader is gone, and
ending with one leader. All figures here are from loopback, on a 32-core machine that was shared with other heavy jobs.

## Knowing who leads

A server must not step down on a phone's word: the term that a phone reports may belong to a server that has since
died. So servers ask each other, and an answer is signed over the TLS connection's binding. Two details came from
thinking through restores:

- A server cannot recognise itself by its key, since a running copy of its folder has the same one. A claim carries a
  number drawn at each start.
- A returning server may know no address of its replacement. The replacement does know the old address, from the
  roster, so its question doubles as an introduction.

A spare does not refuse a phone. It leaves the WebSocket upgrade unanswered for up to 8 s, and answers it the moment it
takes over. A refusal would cost each phone a handshake (a test holds it under 1,300 bytes) every 400 ms, on the channel that the
takeover needs. That is reasoned: the refusing version was not built.

## Takeover

Five phones each wrote every 200 ms. Time from the signal to the first receipt from the spare, five runs each:

| The leader | Earliest phone |
| --- | --- |
| is killed, and its connections close | 3.1 to 3.7 s |
| is frozen, and its connections hang | 5.1 to 5.5 s |

The first is the spare's 3 to 3.7 s of patience. The second is the phones' own 5 s of pings, so a quicker spare would
gain nothing there. These sites had about a hundred events. A takeover with a million was not measured, because the
attempt ran into the last fault below.

## What failed

**A hung disk kept everyone waiting.** The claim at `/peer` waits for a sync, so I expected a leader with a hung disk to
go silent. The test of that timed out. Pings are answered without waiting for the disk, and the spare counted any byte
from the leader as life, as did the phones. Now a server whose sync has taken 2 s stops draining, and so says nothing.
Holding the urgent messages in the commit queue instead would have let later ones overtake them.

**Five of the first 64 random schedules ended with a server that never rejoined.** Each schedule killed, froze, destroyed and
restarted three servers 14 times under 50 writes a second, then wanted one leader, two full spares, and every write safe
and exported once. In those five, a server process was dead. All five were in a batch that was running when its parent
shell exited, and a two-line experiment showed that a frozen child gets SIGHUP then. The same seeds passed when run from
a shell that stayed, as did eight new ones. No schedule lost or doubled a write, and the slowest settled 4.3 s after the last fault.

**A phone whose outbox outgrew its budget nearly stopped.** Five phones were piped 200,000 lines each, on 16 MB budgets.
After ten minutes 72,645 were stamped. With no room left, every drain tried to prune, and each try read the whole outbox
four times. Now such a phone prunes once a second: five outboxes of 70,000 were stamped within 23 s. They did not become
safe in the 8 s that followed, as a phone with no room declines copies and all five were in that state. With one such
phone among five, all its writes were safe within 19 s.

## Threads on two cores

The job workers can keep both cores busy, and Go would then run a live write's steps only at its 10 ms preemptions. I
tried two more threads than workers, and workers at a lower priority. The drill had 60 phones and 450,000 events, with
the server on two cores. The runs were alternated.

| Channel | Setting | `rebuild_s` | `write_p99_ms` | Peak MiB |
| --- | --- | --- | --- | --- |
| 100 Mbit/s | as many threads as cores | 4.5, 4.5, 4.1 | 214, 205, 141 | 146 to 154 |
| | two more (**kept**) | 3.7, 3.7, 3.4 | 192, 323, 164 | 143 to 161 |
| | two more, `GOGC=200` | 3.4, 3.6, 3.8 | 286, 359, 306 | 229 to 260 |
| 20 Mbit/s | as many threads as cores | 8.5, 7.0, 6.9 | 206, 147, 240 | 135 to 161 |
| | two more (**kept**) | 9.9, 6.6, 6.2 | 178, 240, 110 | 150 to 174 |
| | two more, workers at nice 10 | 6.4, 7.9, 6.4 | 143, 1,440, 156 | 143 to 165 |

My guess was wrong: the extra threads did nothing for the writes that this noise lets one see (the load average ran from
15 to 100). They stayed because the rebuild was quicker in five pairs of six, by 17% where the processor was the limit.
A larger heap bought nothing. Low-priority workers had the worst single run, and would lose to any other busy program on
the machine. The variants were a few lines each, and were not committed.

## Reaching a running server

Commands first were to use a Unix socket in the data folder. Its path is limited to about 100 bytes, and Go's and
Python's own folder copiers both refuse a socket, so a plain backup would have failed. They use a loopback port and a
file with two secrets instead. A backup then holds a working ticket to the original, so the server also checks that the
command's folder is its own.

## mDNS

Tried once by hand, in a network namespace with only a loopback interface: a replacement at a new address and port was
found by three phones and was whole in 1.9 s. It has not been tried on a real Wi-Fi network.
