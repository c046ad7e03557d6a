# A picture follows its record

Up to 0.8.0 a picture was a large body, which every signature and fingerprint covered. So it had to cross in its author's order, and a missing one was a missing record.
At 128 kbit/s an allergy waited 75 s behind six photos, and twelve lost photos made the board answer 503.

## Options

| Option | Why not, or why |
| --- | --- |
| Reorder the outbox | A server could not tell a skipped picture from a lost record, and a phone's order would be gone. |
| A store of blobs beside the events | Outboxes, copies, release, rescue, handover, review, mirrors, sticks and archives would each need a second path. Any that was missed would be a new loss. |
| Pieces as events | A 16 MiB picture is a thousand entries, and they still go in their author's order. |
| **One event, whose hashes leave out its body** | Chosen. |

The event has a field with its body's size and SHA-256. It has the same digest bare as whole, so it can be sent, stamped and checked ahead of its body.

That needed little that was new. A stamped entry with no body is a *hole*, which charts already listed and rebuilds already filled. The body is then a *large run*, which keepers, shares, repair and every file already carried.
So each way back has the whole event with no code of its own. The scene of [the ways back](ways-back.md) now has pictures, and all eight return one of 40 kB and one of 16 MiB.

The price is that only a hash in a field ties a body to its event. `Event.CheckBlob` runs wherever a body is taken in, from a phone, a run, a stretch or an archive.

## Decisions

- **By kind, from 8 KiB.** A large note is a record, and its loss must stay a gap. Below 8 KiB a second round trip costs more than the body.
- **The server asks.** An author that pushed would fill its own link ahead of its next record. Asked for, a blob is an ordinary resumable transfer on the lowest lane, from its author or any holder.
- **A picture under review is not stamped bare.** It is held once it is whole, so review needs no holes.
- **A rebuild says `rebuilding` while pictures come,** and an export waits. Charts, lists and reports are served. An export that quietly lacked pictures within reach would be taken for whole.
- **Closing waits for missing pictures.** Phones erase themselves then, and one may have the only copy.

## Old pictures

Their hashes take in their bodies, and cannot change. They are told by kind and size, and get the same standing.
A page that leaves one out has its digest, so a checkpoint that covers any has a second fingerprint, `by-digest`, which a server uses when it lacks one.

## Wrong guesses

- We first had holders hand over pictures whole, in order. After an outage they then held up the backlog behind them: the same bug by another way.
- Photos with no server were slow because of the hub's fixed pace, and not their size. See [C4](bugs/0.8-C4-photos-wait-to-be-copied.md).

## Left

With no server a picture is copied whole, since a holder must be able to give it back alone. Decoded pages still have bodies in them, so a term ends after 24 MB of pictures.
