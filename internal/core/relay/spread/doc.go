// Package spread puts every write on many phones while there is no server, so that a raid which takes the hubs and most wards
// loses only the last minutes.
//
// A member tells one of its hubs which writes it has, by author and range. The two then reconcile, in both directions:
//
//   - The hub takes every write that it lacks. So it needs no author, and gets whatever a phone brings from another network.
//   - The member takes the writes of the authors that are placed on it. Each author is placed on 24 of the phones that have lately
//     been in reach, some in every ward. Phones with slow radios are spared where most of their ward's are fast.
//   - A member that is a hub too takes everything. So does a *walker*, which has come from a relay that this hub cannot reach.
//     At a hotspot that has only a small part of the site, any phone may walk, and each takes every record.
//
// An author stores its own saved writes that may be on few phones, as it would another's, when it has no server or meets a new one.
// Two phones of a ward that missed the server's last syncs fetch what was saved meanwhile.
//
// Pictures and other large bodies follow in pieces, one at a time, in the air and the room that records leave.
//
// What a phone takes here is a spread copy in package stretchstore, and reaches the next server as any carried write does.
//
// # Invariants
//
//  1. A phone stores only what its author signed. No message deletes anything.
//  2. No author is told of a spread copy, so none counts towards "copied".
//  3. Nothing is sent, or asked for, twice on one link, unless the member asks for it again. With no writes there are no messages.
//  4. A hub has a few exchanges under way at most, and all but stops while the air is short.
//
// # Where things are
//
//	member.go     what a member tells its hub, and how it answers
//	hub.go        whose turn it is, and what that member is sent and asked for
//	haul.go       which bulky stretch crosses next; pieces.go cuts it up, and puts it together
//	placement.go  which phones carry an author's writes
//	absent.go     getting a ward that was away what a server saved meanwhile
//	walkers.go    telling a phone that has come from another network
//	stock.go      what this phone has: reading it for a peer, and adding to it
//
// # Limits
//
// These bound promise 14 in docs/internals/promises.md.
//
//   - A write that is saved in a server's last minutes is spread by its author, from memory. So it stays on its three keepers
//     if its app was closed before it could store that, or it came through the API.
//   - A ward that was away gets the saved records of the server's last day that its hub holds, at 256 kB a second for all.
//   - With no server, pictures and other bodies of 8 KiB or more spread after the records, the shortest first. A hub gives them
//     at most 128 KiB a second, so each photo of 400 kB takes 75 s to reach its 24 phones, and a burst takes longer than two
//     periods. They take only room that is free, and give it up to any other copy. A phone with no room is not replaced by
//     another, and a hub with none passes none on. Their spread copies go once a server has made them safe. An author remembers
//     4 MiB of those that were saved in a server's last minutes.
//   - A phone gives spread copies only what first copies leave of a quarter of its budget, and one author at most half of that
//     quarter. One that is full is passed over, and it drops the oldest for a first copy.
//   - A locked copy goes only to a server. So a phone that first comes a day after a write gets none, and one with a scope
//     carries nothing between two hubs.
//   - Where a hub reaches at most 64 phones, and at most half of the site's, each gets every record within a twentieth of a
//     sync period, in up to half of its room for copies. So any of them that walks to another network carries those. From a
//     larger network a phone carries only its own part on its first trip. From then on it carries all that is readable, the
//     newest first, in up to half of its room for copies. A hub has four such phones at a time. What it carries is not shown on
//     the other network's screens until a server has it.
package spread
