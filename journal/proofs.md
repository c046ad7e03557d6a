# What proves an entry

## The problem

A blank server must check 1.2 million entries that come from phones in any order, some as whole pages and some as
one ward's charts. The channel is the bottleneck, and a compressed entry is about 27 bytes. So any proof that costs
more than a byte or two an entry shows in the rebuild's time.

The design gave two proofs: a seal over a run, and an entity's chain, rolling through the whole term, up to a signed head.

## Options

The costs in this table were worked out, not built, for a page of 8,192 entries with about 600 entities and 180 authors.

| Proof | Cost on the air | Why not |
| --- | --- | --- |
| A signature on each entry, as in Bamboo and Scuttlebutt | 64 bytes an entry | More than twice the data, and a minute of checking |
| A Merkle tree over a page's entries | nothing for a page; about 2 hashes an entry for a ward's sixth | A slice would be three times its own size |
| Term-long chains with a signature for each head | 96 bytes a chart, plus 32 for each place it is cut | See below |
| The server seals each ward's slice as a sparse run | one seal a slice | A phone could not prune without asking, and overlapping slices could not be trimmed |
| **Chains that restart in each run, with their heads as a sealed part** | nothing for a page; 15 KB once for a page rebuilt from slices | Chosen |

Term-long chains can only be checked in order. A rebuild fetches newest first and essentials first, so the server would
have to keep a 32-byte digest of every entry until all before it had come: 38 MB at Ridgeback and 380 MB at ten times.
A phone that dropped old bodies would also need a stored start hash for every chart. With chains that restart, a page is
checked and forgotten. The counts still run through the term, so a missing entry still shows in its chart, and a
chart's fingerprint is still the term-long chain, computed when the chart is read.

This changes the design's rules 7 and 8 in letter. The promises that they serve are kept: a late tail rewrites no hash,
and a pruned phone proves what it has left without having asked anyone.

## Authors have chains too

A ward's phone also keeps its own writes about other wards' patients. Proving one of those by its entity's chain needs
the digest of every other entry in that chain, and busy patients have hundreds in a page. Giving each author a chain
costs 180 more heads a page and removes digests from slices altogether. The same heads turned out to be what a receipt
needs so that one author's resent batch can be checked alone, so one mechanism serves both.

Heads are cut to 20 bytes. Forging one takes a second preimage (2¹⁶⁰). An author could find two bodies of its own with
one head in 2⁸⁰ tries.

## The seal signs encoded bytes

A seal could sign the entries or their encoding. Signing the encoding lets a phone check and store a page without
decoding it, which matters in WebAssembly, and lets the server refuse a damaged page before any decoder sees it. It also
means that two servers' pages of the same entries differ. So the planner speaks only of positions, and an `Ask` names the
seal whose parts the server already has.

A whole page's heads are recomputed, not sent. The server checks every chain when it makes a page, when it takes a slice
and in `verify`. It does not when it takes a whole page, whose bytes the seal already covers.

## A filled hole is a run

We first planned a third kind of evidence for a body put back by its author. Instead the present server checks the copy
and seals a new run for the old position. It is then stored, copied and fetched like any other.

## Page size is in the term

Stock keys, the planner and the phone all need a position's page, sometimes with a damaged roster. Putting the page
size in four bits of the term made that a pure function, and lets the simulator use pages of four entries. The price is a
28-bit tie-break. A page with fixed bounds could also hold 16 GB of 2 MiB bodies; the server opens a new term at 24 MiB
instead of teaching every reader about short pages.
