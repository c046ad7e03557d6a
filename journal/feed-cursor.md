# The feed's cursor

## The problem

Another system wants each event, once or more, without exporting everything again. A position looks like a cursor, but history does not grow only at its end:

- A blank server stamps new writes in a new term while the old terms' pages are still coming, in any order.
- A phone that was away can bring the tail of a term that ended days ago.
- A large body comes after its page.

A reader who keeps "the last position that I saw" skips all three. `web/test/openapi.test.js` stages the first on real processes: it is given a write of
term 2, and only then can the server have three older records.

## Options

| Cursor | Why not |
| --- | --- |
| The last position | Misses the above. |
| The last position, with the feed stopped at the first hole | Misses a late tail, which is no hole until it comes. One written-off gap would stop it for good. |
| The highest sequence number of each term | Catches tails. Misses pages that come out of order, unless it stops at holes. |
| A number that the server gives each entry as it arrives | It dies with the server, so every rebuild means reading 16 million events again. It is also a new index on the rebuild's path. |
| **The set of positions given** | Chosen. |

The others were rejected on paper; only the last was built. A position never names two events, so the set means the same on any server, and the server keeps
nothing. The next batch is "held, minus the set", which the ledger already knows by page, so only the pages with something new are read.

## What it cost

- I began with `GET ?cursor=`. The server takes 32 KiB of headers, and a site can have 250,000 written-off stretches, so that form would have failed on the
  day that it was needed. The feed is a `POST`.
- An event with two stamps comes twice. Leaving out second stamps would not have spared the reader: it can be given a stamp that is then lost with its server.
- A cursor that is mangled could claim too much, which is a silent miss. It starts with eight bytes of a hash over the site's key and the set.

At six weeks (16.8 million events), over HTTPS on a shared machine, 20 batches of 1,000 took 14 to 93 ms each, and 10 of 10,000 took 30 to 103 ms. In a second
run, beside other tests, the worst was 0.58 s. After 120,000 events the cursor was 28 characters.

## The description

It is written by hand, and the tests keep it true: the router's patterns must equal its operations, each must refuse the role below its own, and every JSON
answer under 1 MiB in the API's tests is validated against it. That found one mistake of mine at once: `role` in the status is an object. It does not find
a field that is served and not described, since the schemas allow more fields.
