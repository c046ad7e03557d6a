// Package event defines what phones write and what servers stamp. It knows nothing of medicine or sync.
//
// An [Event] is one write. It never changes, and a correction is another event. Its [ID] is made by its author, so it can
// be sent any number of times and count once. A server makes it an [Entry] by giving it a [Position]: a [Term], which is
// one spell of one server's leading, and the next number in that term. Only one server stamps in a term, so positions need
// no agreement, and a hole in the numbers shows that something is missing.
//
// Nearly every question in the protocol is about a set of positions: what a phone holds, what is safe, what is missing.
// [Spans] is such a set. It is kept in order, with no two spans that touch, so that equal sets are equal bytes and a
// history of millions of entries is a few spans.
//
// Hashes and signatures are over an entry's canonical bytes (binary.go), which therefore can never change. Whatever an
// event gains goes in its [Fields], such as the edges by which it names other records.
//
// # Notation
//
// Hashes are SHA-256, and signatures are Ed25519. `uv` is an unsigned LEB128 varint, `sv` is a zigzag varint, and fixed-width
// integers are big-endian. Test vectors are in `internal/format/run/testdata/vectors.json`.
//
// # Names
//
//   - term: 64 bits: a 32-bit number (about the time in quarters of a second: see package terms), a 28-bit random
//     tie-break, and 4 bits for the power of two that is its page size.
//   - position: a term, and a sequence number from 1 to 2³¹−1; as text, `2.9f3a41cd:1045`.
//   - page: the positions `k·size+1` to `(k+1)·size` of a term; 16,384 by default.
//   - phone: the first 32 bits of SHA-256(`P` ‖ public key), or 1 if those are zero; 0 is the author of API writes.
//   - event id: a phone, a 48-bit boot that is random at each start, and a counter from 1.
//
// An API write's boot is the first 48 bits of SHA-256(`K` ‖ idempotency key), and its counter is the first 31 bits of
// SHA-256(`W` ‖ the event with no id, time or field but its edges), or 1. Every server therefore gives it the same id.
//
// # Canonical bytes
//
//	bytes  = uv(length) data
//	id     = uv(counter), then, unless that is 0: phone(4) uv(boot)
//	spans  = uv(count), then for each span in order:
//	           uv(from·2+1) term(8)  in a new term, or else  uv((from − previous to)·2);  then uv(to − from)
//	event  = id id(after) sv(time, ms) bytes(kind) (uv(n) | uv(n + 64) bytes(fields)) n×(bytes(type) bytes(key))
//	         spans(seen all) spans(seen essential) bytes(body)
//	fields = one or more of (tag, 1 byte; bytes(value)), in ascending order of tag
//	entry  = 'E' term(8) uv(seq) sv(stamp, s) uv(n·2 + essential) n×uv(count) event
//
// `after` names the last event on that disk before this boot. It is set on the boot's first event, and on any that are written
// while an earlier boot's are not yet safe. `seen all` is positions at which the author held every entry of the event's
// entities, and `seen essential` further positions at which it held those of the essential kinds. In an outside write, `seen
// essential` is instead how far its server knew the newest eight terms to have come, itself included. Neither need name all
// such positions. `count` is the entry's number in each entity's chain for the term. A missing body has length 0. In CBOR, a
// set of spans is a byte string of its canonical bytes.
//
// These are the limits:
//
//   - body: 2 MiB of UTF-8 JSON object, or 16 MiB if it is a blob.
//   - type, key, kind: 256 bytes each.
//   - entities of an event: 32.
//   - fields: 20 KiB, of which the author's may be 18 KiB.
//   - ids replaced, and former positions: 16 each.
//   - ids shown: 1,024.
//   - spans in `seen all`, and in `seen essential`: 16 each.
//   - bodies of a run, expanded: 16 MiB.
//   - bodies of a run that is not a page: it ends with the body that takes it past 1 MiB.
//   - bodies and names of a page: about 24 MiB, after which the server opens its next term.
//
// # Fields
//
// Whatever an event gains is a field. No value is empty, and a reader keeps a tag that it does not know. Tags from 128 are a
// server's notes: with those removed, and `seen` put back from tag 132, an event has exactly the bytes that its author signed.
// Numbers are `uv`.
//
//   - Tag 1 is the records that it replaces. Its value: phone, boot and counter of each.
//   - Tag 2 is other records that its author was shown. Its value: the same.
//   - Tag 3 is an API write's key check, which tells apart two keys with one boot. Its value: the 48 bits that start at the
//     ninth byte of the key's hash.
//   - Tag 4 is the circumstances of its writing. Its value: a sum of flags: 1 if the phone's clock may have jumped since a
//     server last compared it with the site's; 2 if it has gone backwards since; 4 if it had no server; 8 if it was linked to
//     other phones instead; 16 if its carer had signed in; 32 if the site had carers, and none had; 64, without 4, if a record
//     that it replaces had no stamp.
//   - Tag 5 makes its body a blob, which may follow it. A write gets one if its body has 8 KiB or more, and its kind is
//     `picture`, `photo`, `photograph`, `image`, `xray` or `radiograph`. Its value: the body's length, and then the 32 bytes
//     of its SHA-256. In every hash and signature below, such an event's body has length 0. Check the body against the tag.
//   - Tag 128 is the positions that it had before an import or a review, oldest first. Its value: term and sequence number of
//     each.
//   - Tag 129 is where an import listed it. Its value: term, sequence number, and 0 if at that position; otherwise it is
//     before it, and larger numbers go first.
//   - Tag 130 is where its phone's next event was listed when it was stamped; only apps use that. Its value: the same, and
//     then that event's phone, boot and counter if the phone had lost this one. Only 0.8.0 added those: an edge from it to this.
//   - Tag 131 is its export did not give its `after`. Its value: 1.
//   - Tag 132 is its author's `seen`, if a server has restated that. Its value: `spans` twice.
//   - Tag 133 is an API write's token. Its value: the first 31 bits of the token's hash, and at least 2.
//   - Tag 134 is events that a revoked server had stamped before it, and that have been stamped again since. Its value: as
//     tag 1's, in their first order. Each is listed before the next, and the last before this event.
//
// The ids in tags 1 and 2 are edges. An author has seen a record if it has an edge to it, or if its `seen` has any position
// that the record has held.
//
// Releases up to 0.6.0 had no fields. These forms of theirs are still read:
//
//   - An API write's `after`, with phone 0: The boot is tag 3, and the counter is tag 133, or 1 for no token.
//   - An `after` with phone 0, boot 0 and counter 1: Tag 131.
//   - An `after` whose phone is `ffff` and a term's top 16 bits: Tags 128 and 129. The boot is the rest of the term, and the
//     counter is the sequence number.
//   - An accepted API write's `seen all`: Its void position.
//
// # Chains and fingerprints
//
//	digest      = SHA-256(entry)
//	link(h, d)  = SHA-256('C' ‖ h ‖ d)
//	chain(list) = link(… link(link(0, first), second) …, last)
//
// Three hashes are made from these:
//
//   - head: the first 20 bytes of the chain of the digests of one entity's, or one author's, entries in one run.
//   - chart fingerprint: the chain, in term order, of the chain of the entity's digests in each term.
//   - site fingerprint: the chain, in order, of each page's SHA-256(`G` ‖ its known entries).
package event
