# The other ways back, beside their rooflines

## The question

Five rebuilds had not been timed since the transfers changed, and two had regressed. The roofline of each is the airtime of its own bytes, unless the server's cores take longer.

All ran on one virtual machine of 8 cores with no other work, on seed 201, with builds between `2241418` and `7b26f04`. Its cores are slower than those of `docs/performance.md`. One run each, unless more are listed.

| Case | Settled, s | Air busy, s | What bounds it |
| --- | --- | --- | --- |
| `slow-channel` | 142.5 | 138.4 | The air |
| `thin` | 33.4 | 29.4 | The air. Slow phones take 14 s of it, and one alone has a ward's history. |
| `night` | 13.4 | 11.7 | The air. The charts in use came in 5.3 s, so the 360 s is mended. |
| `killed-halfway`, from the second start | 7.1 | 6.2 | The air |
| `restart` | 7.9, 8.6, 8.7, and then 6.4 | 6.0 | See below |
| `usb-copy` | 11.5, and then 12.0 | 5.8 | The cores. The copy has no shelf, so decoding its pages takes 15 s of CPU, and making the backlog's pages 6 s more. |

## A restart did one thing at a time

Outboxes came for 4.5 s with a core idle, as the slow phones' are last. Only then were the backlog's four pages made, with the air idle, and only then copied.
That order is right in a rebuild, whose spare core is decoding. A restart has nothing to decode.

| Change, run in turn | Settled, s |
| --- | --- |
| None | 7.9, 8.6 |
| Pages are made while outboxes come, if no history is coming | 7.1, 6.4 |
| … and copied as soon as they are made (9a241af) | 6.7, 6.6 |

The second gains nothing here. We kept it because one straggling outbox otherwise leaves every other phone's backlog short of its copies: in its test, 188 of 2,400 writes were safe without the two.
A backlog of over 100,000 writes keeps the old order (7b26f04). Its pages are written out plain to bound memory, and stamping it needs the cores. The test of that failed our first version.

## `thin`'s memory was not in the rebuild

It still took 850 MiB. The live heap stayed under 280 MiB until the rebuild had ended, and then grew with each phone's sync. The record of a sync listed what the server held and what it lacked,
and pages that came in slices have tens of thousands of holes: 400 MB for the phones together. With `cdcff97` it takes 327 MiB.
