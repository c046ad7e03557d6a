# Where Ridgeback's airtime goes on Wi-Fi, and what we took out

We logged every message and request of a rebuild, and read that beside the drill's account of the airtime. These are single runs of `ridgeback-wifi`, seed 1, on ten
cores of a shared machine, each with the changes above it. Airtime in seconds is steadier than the settled time, which also has 1 to 3 s of idle air in it.

## The roofline

A turn costs 0.14 ms and its bytes, and a slow phone's costs 1.4 ms and ten times as much for its bytes. One sender moves 2.27 MB a second.

| What, at 0.3.0's bytes | Seconds of airtime |
| --- | --- |
| Pages, 31 MB | 15.1 |
| Outboxes: 160 fast phones; 20 slow | 1.7; 2.6 |
| The backlog's index, to keepers and in receipts | 1.4 |
| The backlog's three copies | 2.7 |
| 180 handshakes | 1.5 |
| Live writes, at four turns each, and their copies | 4.0 |
| In all, with no ping, no read and no idle air | 29.0 |

So no pacing could reach 25 s. Only fewer bytes and fewer turns could.

## Each change

| Change | Settled, s | Its own effect |
| --- | --- | --- |
| [Reads](reads.md) | 35.6 | |
| The backlog's copies before older history; writes made just now copied as live ones | 35.2, 33.8 | Every write safe, p99: 34.2 s to 7.9. The backlog safe at 19 to 20 s, not 35.6. |
| Hushed pings; `Safe` with the next receipt; slow phones' acknowledgements held; whole packets for slow phones; the tail's own turns | 31.7 | Pings 1,276 to 159. Slow phones' turns 1,861 to 1,199, and their airtime 7.0 s to 5.5. Small turns 3.4 s to 2.7. We did not run these five apart. |
| One sender | 32.1, 31.3 | Large uplink turns 17.5 s to 16.5 and 16.8. A write with no backlog, p99: 204 ms to 116 and 128. |
| The author keeps one copy of its backlog; history from shares | 30.6 | Bytes down in large turns, 9.1 MB to 7.5. Shares added 0.4 MB up. |
| [Word families](word-families.md), on ns-3 from here on | 27.5, 27.3 | Pages 16% smaller, on our generator's hurried typing. Clean text gains 1 to 3%. |
| A live receipt waits up to 120 ms for keepers | 26.9 | Receipts 2.27 MB to 1.33. |

The last is a real trade, and we took it out again. On a quiet machine it put the p99 of a write with no backlog at 270 ms on Wi-Fi and 235 on the plain channel, against
0.3.0's 96 and 90. That is too much for half a second in 26. Commit `d03aead` has it.

Hushing is a trade too. If the new server dies in its turn, an idle phone notices after 10 s, not 2.5. We hush only while 200,000 entries are still to come, so that the next server
has other work meanwhile, but a restart on its own disk near that point can wait about 7 s longer for its last phone.

## Not built

- **No acknowledgement of receipts.** Those acknowledgements name the index. Without them each receipt would carry about 550 bytes more, which costs more than the turn.
- **Receipt and `Safe` as one message, after the keepers.** By arithmetic a write would wait about 105 ms at the median, against a target of 120 at p99.
- **A term of its own for the backlog.** Live receipts would not depend on its index, which could then cross once, inside its pages. That would save about 1.4 MB more and many small turns,
  but needs two open terms throughout the server.
- **Keepers that rebuild a page's index from the ones that they were sent.** It would save a fifth of the copies, for a third of a second of a browser's time on each page.

## Why two targets cannot be met in this order

Handshakes, outboxes and their index take over 7 s of airtime, and a write cannot be stamped before its phone's backlog. So every write is stamped in about 6 s at p99, not 4. The charts in use need
those outboxes and 8 MB of pages more, so they cannot be back in 9 s either. Slow phones' outboxes are a third of that wait, and nobody else has them.
