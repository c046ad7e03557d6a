// Package mesh copies a phone's writes to other phones while it has no server.
//
// Every phone plays up to three parts:
//
//   - As an author, it offers its outbox to holders, and counts their acknowledgements.
//   - As a holder, it stores other phones' writes in package carry, and acknowledges them.
//   - If it can listen, it is a hub. Other phones dial it and become its members. It advises them which holders to use, its
//     crew, and passes offers and replies between them. A hub is also a member of itself, over a link in memory.
//
// There is no election. Phones rank hubs alike, and each links to the best two that answer. A site that is too large for one hub is
// divided into groups of wards, and a phone ranks its own group's hubs first.
//
// Like the rest of the core, a Mesh has no socket, file, clock or goroutine. The phone's host syncs the store before it acts
// on an [Output], so no acknowledgement leaves before its stretch is on the disk.
//
// # Invariants
//
//  1. A peer is sent no write, name or address until it has proved that it has a key on the roster that is not revoked.
//  2. A holder stores only what its author signed, and an author counts only what its holder vouched for. So a hub can
//     delay or drop writes, and is then passed over, but cannot forge one or make one seem copied.
//  3. A write is copied once three enrolments hold it, the author's included, in two wards if the site has two.
//  4. No message from a peer deletes anything.
//  5. What one peer can make a phone hold in memory is bounded, and so is its rate of messages.
//
// # Where things are
//
//	link.go      the handshake, and the limits on a peer
//	dial.go      which hubs to link to; known.go remembers them, and discover.go looks for more
//	groups.go    how a large site shares its phones among hubs
//	member.go    a member's side of its link to a hub
//	hub.go       passing offers and replies on; crew.go chooses the holders
//	author.go    what to offer, and to whom; parcel.go follows an offer, tally.go records who holds what, and copies.go counts
//	recall.go    finding the copies whose proofs were lost
//	holder.go    taking a stretch in; proof.go vouches for that
//	view.go      lending the links to package live
package mesh
