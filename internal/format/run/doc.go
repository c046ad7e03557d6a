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
// [Run.Verify] checks the seal and the parts, and is cheap. [Run.Open] decodes them, and is not. docs/formats.md has the bytes.
package run
