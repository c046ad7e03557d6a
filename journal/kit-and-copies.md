# The kit, the USB copy and the lost kit

The choices here were reasoned and then tested. None was built both ways.

## Two certificates

A server must make a browser's certificate at a new address, or years on, without the kit, and the root secret may not stay on its disk. So each server has an
intermediate that never expires. That chain is 862 bytes, and every phone shakes hands during a rebuild. Go phones trust the signed challenge and ignore the certificate,
so they ask for the server name `p` and get 174 bytes: 124 KB less across 180 phones. ALPN was the other way to ask, but Go's HTTP server closes a connection that agrees
on a protocol it has no handler for.

The leaf is signed afresh at each browser's handshake, deterministically, for the name asked and the address reached. There is no cache and no renewal timer to go wrong.

## Reading the stick

My first plan was to let the copy be one more holder, asked first by the planner. Reading the phone host showed the flaw: a mirror sends nothing until its own store has synced, and it
notes each boot there. A full or write-protected stick, which is a likely state on the day it is needed, would have handed over nothing. So a blank server reads the stick read-only, straight
into its own store, before it opens. The mirror still serves a stick that is plugged in later.

With 1.2 million events (a 42 MB copy, in the page cache, so no real stick's speed is counted) the copy was read, decrypted and its seals checked in 0.36 s. All events were readable after 8.2 s,
the rest being the decoding of pages. That is one run with `GOMAXPROCS=2` on a machine that was heavily overloaded by other work.

A small tmpfs stood in for the stick, to get real errors: filled, it went to `failing` with the system's message; enlarged, it caught up; unmounted, it went to `absent` and nothing was made in its mount point.

## The shelf was never scrubbed

The first end-to-end test of `verify` flipped a bit in a shelf file, restarted the server, and waited for the damage to go. It never did: a restart reads only a sheet's summary, and the scrub read only runs.
Answers were still right, since a reader that finds a bad sheet recomputes it, but `verify` would have failed until some chart needed that part of the file. The scrub now reads the sheet too.

## What an import must keep

The API already takes idempotent writes, and importing through it looked free. But it gives each event a new id, and a correction names its target by id: every struck-out dose would have come back
as given. So an import keeps ids and times.

What each author had seen is harder, because it is a set of the old site's positions. Claim nothing, and every re-triage by a second nurse is a conflict. Claim everything earlier, and an offline triage silently
overrides a newer one. The export therefore carries those positions, and the import restates them in the new site's. A test compares that with a naive twin.

The merge uses the server's own ledger, so the rules of order are written once. The ledger alone would have dropped an event whose first stamp is only named and whose second has the body, since filling that hole is the server's job;
the merge fills holes before it reads.

On the same 1.2 million events, machine and single run: `import` took 80 s until all were safe on three phones, with the server under 230 MB; `verify` took 5 s; `phone export` from three full phones took 12 s and 770 MB.
