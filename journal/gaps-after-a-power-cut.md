# Gaps after a power cut, with nothing lost

## The problem

An outside check of 0.3.0 saw `gaps` for 2 s after a site-wide power cut, with every phone heard. It had not been reproduced. The grace for
stragglers was built on a guess at its cause, and [puts in order](puts-in-order.md) mended a different fault that the search had turned up.

## Finding it

**The simulator did not show it.** Drawn power cuts, with the state read every 20 to 50 ms, gave no passing gap in 300 on 0.3.0. Its outside caller sends a write
again the moment that a server leads, which hid the cause.

Real processes did. Four phones and an API caller wrote, everything was killed, and all but one server started again. That one followed 2.5 s later.

| Who starts first | 0.3.0 | 0.4.0, and a few commits | Now |
| --- | --- | --- | --- |
| The only server | 0 of 8 | | |
| The leader, before its spare | 0 of 8 | | |
| The spare | 6 of 8, for 2.2 to 2.4 s | 24 of 24 | 0 of 24 |

All that was missing was API writes. A receipt takes the index of every earlier entry at once, and copies go in batches every 200 ms. A phone's write is
still in its outbox meanwhile. An API write is on the server's disk alone, so the phones could prove that it existed and not give it. Had that disk been
destroyed, and the caller not asked again, the gap would have stayed.

## Options

| Option | Verdict |
| --- | --- |
| Say `rebuilding` while the other server may be starting | It refuses more charts than `gaps` does, after every real takeover, and a machine can take a minute to boot. |
| Copy API writes at once, not in batches | It shortens the window, and does not close it. |
| Hold receipts until the API write is safe | Staff would wait for an outside system. |
| **Send a short API write whole, with its index** | Chosen. Whoever can prove the position can fill it. |

It costs one seal and the body, for the first three or so phones that are shown a later position, and nothing at a site with no API writes.
Bodies over 2 KiB, or more than 32 at once, still go by index alone, so that a receipt stays small.

## A second fault

One of 400 drawn cuts ended in `gaps` for good, with every write in the history. The server was cut twice. Its record of which positions no phone could name
was in memory, so after the first cut it gave a receipt for 419 to 444 of its last term with no index of 385 to 418. After the second its disk was gone.
Those writes came again and were stamped anew, and nothing could tell that they were the missing ones. By reading, a spare that takes over had the same fault.

Marking the whole last term as unnamed at each start would send keepers its index after every restart. So a server takes up only what it is about to
show and lies beyond all that any phone has reported, which is nothing after a rebuild from phones.
