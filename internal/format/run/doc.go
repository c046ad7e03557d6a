// Package run is the unit of history that servers sign and phones carry: consecutive entries of one page, under a [Seal].
//
// A receipt, a copy of new writes and a whole page are all runs. They differ in which [Parts] are sealed and which are
// sent. Each part is hashed apart, so that it can travel alone and still be checked: a rebuild takes the index and the
// essential bodies first, a full phone drops the other bodies first, and the parts of one page can come from several phones.
//
// A page's seal also covers the head of a hash chain for each entity and each author (chains.go). So a phone can cut a
// page down to one ward's charts with no server to ask, and a later server can check that [Slice] (slice.go) and put the
// page together from many (assembly.go).
//
// Its invariants:
//  1. Nothing in a run is believed on its holder's word. A part must match its hash in the seal, and a slice its sealed
//     heads. A bad phone can therefore withhold history, but cannot change it.
//  2. A run never crosses the end of a page, and a chain's hash starts afresh in each run. So runs can be checked in any
//     order, with any of the others missing.
//  3. A page is always encoded with the same effort, so that every copy of it has the same seal and the same shares.
//
// [Run.Verify] checks the seal and the parts, and is cheap. [Run.Open] decodes them, and is not.
//
// # The bytes of a run
//
// A run is consecutive entries within one page.
//
//	run   = [seal, [index, essential, rest, heads, authors], slice]
//	seal  = [term, from, to, by, time, empty, [five hashes], signature]
//	slice = [chains, bodies]  or  [chains, bodies, the portion's chains, the portion's bodies]
//
// It has up to five parts:
//
//   - index (bit 1) holds the entries without their bodies.
//   - essential (bit 2) holds the bodies of the entries marked essential.
//   - rest (bit 4) holds the other bodies.
//   - heads (bit 8) holds each entity's head, in order of first appearance.
//   - authors (bit 16) holds each author's head, in order of first appearance.
//
// A part's hash is SHA-256 of the digit of its place (`0` to `4`) and its bytes. `empty` has the bits of the body parts that
// have no entries. `by` is the term whose server signed, or 0 if that is the run's own: a later server may seal an earlier
// term's entries again. `time` is the last entry's stamp. The signature is over `lifeboat 1 seal\n` and the seal with a
// signature of zeros.
//
//   - A receipt seals index, authors. What is sent: the same.
//   - A tail copy seals index, essential, rest. What is sent: the same.
//   - A page seals all five. What is sent: index, essential and rest, since heads can be recomputed.
//   - A slice of a page seals all five. What is sent: index, heads, authors and the slice.
//
// A large body, which is a blob or any other of 32 KiB that is not essential, is a run of its own, with bit 128 in `empty`. A page that leaves some out has the same bit. Its rest, and the
// `bodies` of any slice of it, start with a list of at most 64, whose digests stand in the chains:
//
//	count(1) ‖ count × (place in the run(2) ‖ the entry's digest(32))
//
// A slice's `chains` is a bitmap, lowest bit first, over the entities' chains and then the authors'. Its `bodies` are those of
// every entry in a marked chain. It is accepted only if each marked chain gives its sealed head.
//
// # Portions
//
// In the longer form of a slice, the entries of the portion's chains are coded apart, and `bodies` has only the others. Both
// start with the same list of what the page leaves out. The portion is then a slice by itself. Any chains may be set apart,
// but a rebuild is quickest if each phone uses this division of the page:
//
//  1. Take the entities' chains, shortest first and otherwise in order. Drop each whose entries are all in other chains that
//     have not been dropped.
//  2. Find the author whose remaining chains, those that it wrote to, have the most entries. Among equals take the first to
//     appear, and never the API.
//  3. Those chains are its portion. Remove them, and go back to step 2.
//
// # Outlines
//
// An outline is `[seal, stamps]`: a run, less the writes in it. It is a backlog's receipt, and it is how holders become
// keepers. The seal covers the index, the bodies and, in a receipt, the author's head, all stored uncompressed. The phone
// makes those parts from the writes that it has, checks them against the seal, and keeps them squeezed. `stamps` is what it
// cannot know, as deflated CBOR: `[phones, boots, counters, stamp times, essential marks, overtaken fields, first counts,
// later counts]`. The first four are differences from the entry before, starting from zero. A mark says whether the entry
// differs from the last of its kind, and a later count is the difference from its entity's last in the run.
//
// # A run on a phone that may not read
//
// Such a run has its usual seal. Its index, and each part of its bodies, is the bytes `ff`, `crypt1` and `ff`, then a
// checksum, and then that part in a box under the holder key. A list of omitted bodies stays in front of all that. The
// checksum is 8 bytes of the SHA-256 of that list and the box.
//
// A box is a nonce, which is 24 bytes of HMAC(key, `N` ‖ data), and then NaCl's secret box under HMAC(key, `K`). The holder
// key is HKDF-Expand-SHA-256 of the private rescue key for three phones, with the info `lifeboat 1 holder key`.
package run
