# Listing a record after all that its author was shown

After an outage a server stamps phone by phone, and a phone may come days late. Positions therefore cannot give the order, and no write may wait for another.

## Where the order comes from

| Option | Result |
| --- | --- |
| Stamp in causal order | Fails for any phone that comes late. |
| Sort an outage's records by their clocks, raised past whatever the author saw | Costs no bytes. But it also orders records that never met, so a slow clock could put one before a write that was already safe. Not built. |
| **Follow edges. A record goes just before the first that depends on it.** | Positions, seals and checkpoints do not change. An edge is true, so a move breaks no other rule while one server leads. |

## Which edges

The figure is what edges and flags add to the stored backlog in `TestFourHoursWithNoServerRaiseFewAlertsAndStoreLittleMore`, which allows 10%.

| A write names | Added |
| --- | --- |
| Only what the chart's rules weigh it against, as in 0.7.0 | 6.0% |
| Also each colleague's latest record on the chart | 76% |
| Also the records that no other on the chart follows | 12.3% |
| The same, coding each counter from the last that was named of that author | 11.2% |
| The same, guessing the named author from the writer | 11.2%, so not kept |
| **The same, with a flag for "the chart's last record before this one"** | **8.9%** |

A larger site's backlog spans several pages, where that flag helps less. That was not measured.
The price of so few edges is that a lost record breaks the chain: if C names only B, and B is destroyed, nothing puts A before C. So a write also names the record that its body refers to.

## Memory

Most of an outage's records move. The first attempt kept a map entry for each, and an export read them all into memory. Now an edge takes 16 bytes and a move 8, and an export reads 32,768 at a time.

## Time

`BenchmarkFollowingEdges` has 396,000 edges, or about a day with no server. On a heavily loaded machine, following them all took 1 to 2 s. At first that was done after each of a backlog's 360 batches.
Now only the anchors that new stamps reach are done again, and the whole backlog takes 6 s. `TestEdgesGiveOneOrderHoweverTheirEntriesCome` holds that to the answer from scratch.
