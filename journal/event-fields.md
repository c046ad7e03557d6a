# One place for an event's new fields

## The problem

A write named what its author had seen by position. A record that no server has stamped has none, and one that is sent again, accepted or imported gets another.
So writes had to name records by id. But an event had no room for anything new, and `After` had come to mean five things: a link between boots, a lost link, a former position, part of an API key's hash, and a token.

## The choice

An event has one string of tagged fields. A flag in its count of entities says that they follow, so an event with none has the bytes, digests and codec output that it had in 0.6.0.

| Considered | Why not |
| --- | --- |
| A struct field for each | Every format would change for each new one, and two slices of ids add 48 bytes to each of the millions of entries that a rebuild decodes. The string adds 16. |
| Edges in the body | An entry whose body is lost would not say what it replaced. Bodies are also the caller's, byte for byte. |
| A second string beside the stamp, for what servers add | Held events and handovers keep only the event, so each would have needed more plumbing. Tags from 128 come off exactly, which is all that a signature needs. |

Every value so far is a list of uvarints. The codec models such a list without knowing its meaning, so a later field needs no new format.

## What edges cost

`go test ./internal/format/codec -bench Edges`, on the drill's workload. A triage or a place replaces the last, and a dose names its drug's last order and last dose: 0.43 edges an event.

| Run of | Bytes an event, without | With |
| --- | --- | --- |
| 12 | 118.2 | 122.9 |
| 400 | 45.0 | 46.3 |
| 16,384, a page | 20.99 | 21.49 |

That is 2.4% of a page, or 1.2 bytes for an id that takes 14 as it is stored. An id is coded as one that the same chart has lately mentioned in entries of that kind, or else as
one of the page's authors and a distance from its counter. A history whose doses are further apart than a page has more of the second sort, and was not measured.

Fields are 26% of the time to decode such an index, by the profile: about 0.2 µs an event, beside about 4 µs with bodies. Timed runs on a loaded machine showed up to 0.5 µs. A page with no fields takes the old path.

## An edge that leads nowhere

A server never waits for a named write, since it may have been destroyed. Each page's summary lists the ids that it names, so a restart finds those with no stamp without reading any entry.

Such a write makes the state `gaps` only once its phone is written off. Before that it is probably in an outbox, and the state would flicker whenever a colleague's write reached the server first.
While a page is absent it is not counted at all, because it may be in that page, and the operator would be asked to write off one loss twice.

## What went wrong

- The first measurement showed 0.04 bytes. It had used the wrong names for the kinds of dose and order, and so gave them no edges.
- CBOR takes a Go string for text, and refuses one that is not UTF-8. A handover file would have been unreadable, so `Fields` marshals as bytes.
- Two new roster records were given one key, and CBOR dropped both with no error. A test now refuses that, and found a second case at once.
