// Package mesh copies a phone's writes to other phones while it has no server, or while they wait at a slow one.
//
// Every phone plays up to three parts:
//
//   - As an author, it offers its outbox to holders, and counts their acknowledgements.
//   - As a holder, it stores other phones' writes in package stretchstore, and acknowledges them.
//   - If it can listen, it is a hub. Other phones dial it and become its members. It advises them which holders to use, its
//     crew, and passes offers and replies between them. A hub is also a member of itself, over a link in memory.
//
// There is no election. Phones rank hubs alike, and each links to the best two that answer, or to one while it has a server. A site that is too large for one hub is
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
//  6. An author has one parcel in flight in each lane, and no timer makes it send one again. So a full channel makes less
//     traffic, and not more.
//
// # Where things are
//
//	link.go      the handshake, and the limits on a peer
//	dial.go      which hubs to link to; known.go remembers them, and discover.go looks for more
//	ready.go     the link that is kept open while there is a server
//	address.go   passing on where a server has moved to
//	groups.go    how a large site shares its phones among hubs
//	member.go    a member's side of its link to a hub; watch.go tells a dead hub from a full channel
//	hub.go       passing offers on; replies.go answers each, and crew.go chooses the holders
//	air.go       whether the air is short, and what then waits; stepdown.go is for a hub that is the cause
//	author.go    what to offer, and to whom; parcel.go follows an offer, tally.go records who holds what, and copies.go counts
//	recall.go    finding the copies whose proofs were lost
//	holder.go    taking a stretch in; proof.go vouches for that
//	view.go      lending the links to package live; posts.go sends a post with its copy
//	spreading.go lending them to package spread
//
// # Limits
//
// These bound promises 11 and 13 in docs/internals/promises.md.
//
//   - While the air is short, a write goes to two or three other phones and not to five. It gets the rest later.
//   - Over 250 phones are shared among hubs by ward. With few or very uneven wards, each full hub that a phone tries delays its
//     first copies by up to 30 s.
//   - A holder counts as one of the two if it is cleared, restored, damaged or revoked, or retires while the write awaits
//     review.
//   - A holder's disk reveals the last day of what it holds for others, or all of it to someone who also has a server's folder
//     or two more phones.
//   - Anyone who dials a phone learns its number and the length of its roster.
//   - If a running device is cloned with its memory, both copies give the same ids to different writes. The second to reach a
//     server is held for review, or the later stamp if two servers have each stamped one. If its device is destroyed first, its
//     holders bring it once the other is safe.
//   - A write that is only waiting for the air is not copied as well, and nor is a picture while there is a server.
package mesh
