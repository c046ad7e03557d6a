// Package live shows a phone what its colleagues write. Its relay is a hub, over the links of package mesh, or else a server.
//
// An author signs each write as a post, and sends it to one hub. Hubs pass every post to each other. Any other phone
// subscribes at one hub to the topics on its screens, and is sent their posts in batches. To subscribe, it sends a digest
// of the posts that it has, and is sent those that differ. That one exchange serves an app that opens late, a change of hub,
// a hub that has restarted, and two groups that meet.
//
// A server runs the same code for subscriptions and batches, on the last few seconds' posts. It makes none of the claims of
// invariants 2 and 3, since its list of charts does that.
//
// Like the rest of the core, a View has no socket, file, clock or goroutine.
//
// # Invariants
//
//  1. A post is kept, shown or passed on only if its author signed it, and is on the roster and not revoked.
//  2. A phone counts as heard at some moment only if all that it had posted by then, on the topics that are covered, has
//     arrived here. So word of who was heard never overtakes a post, and no delay makes that moment later.
//  3. A topic that has lost a post, to a limit or a revocation, is marked as cut, here and wherever the post would have gone. It is not covered.
//  4. Nothing is written to a disk, and memory is bounded: for each topic, for each peer, and in all.
//  5. A phone subscribes at a hub until a server relays for it, and then sends its peers nothing, unless one that has no server relies on it.
//
// # Where things are
//
//	view.go    the inputs, and the order in which things are done
//	take.go    checking a post, and passing it on
//	pool.go    the posts in memory; digest.go compares two phones' posts
//	author.go  posting the phone's own writes
//	watch.go   a subscriber's side of a link; screens.go is what the app asks of it
//	feed.go    the other side; batch.go decides what goes in each batch
//	window.go  how much may be on the air at once; priority.go is what waits when that is too little
//	apart.go   a hub that has lost touch with another, and with its members
//	server.go  a server as the relay; withserver.go is the phone's side of that, and the bridge
//	shown.go   sparing a phone the posts that its last server had shown it
//	heard.go   who has been heard, and when
//	tables.go  passing on the table of package heard, which outlives the hub
//	confirm.go calling the phones that could have given a dose; calling.go paces those calls
//	outside.go saved records that may have nobody to post them
//	streams.go compressing what goes over a link
//
// # Limits
//
// These bound promises 12 and 13 in docs/internals/promises.md.
//
//   - The care that an app is shown is that of the ward's board, and of the open chart. It is labelled as a colleague's until
//     its stamped copy comes.
//   - With a server, these come only with the next sync: a write from the API, a record of over 32 KiB, all but the last 32 of
//     a burst from one phone, and another ward's arrivals and blood.
//   - On a channel that is too narrow for everything, a hub sends each ward's own care first. It then calls nobody for a form,
//     and holds back notes and vital signs, and then other wards' arrivals and blood, unless a unit is open. Doses are in doubt meanwhile.
//   - A phone that cannot reach the server is still shown its colleagues' care, if its hub can. It counts them as unheard.
//   - A hub takes about 7 s to say that it is apart from another. It says so of one that it has heard since it became a hub, if two
//     phones in use went unheard with it, and while it has yet to catch up with any hub that it reaches. That word goes one hub further.
//   - A hub cannot forge or alter a record. If it withholds a dose or an allergy, a dose's form says so, since each phone in
//     use proves a list to it, and each that is put away signs a list of its last 16. A board or a chart shows only the second.
//     A hub that also hides that a phone was taken out can hide that phone's doses from a form too.
//   - A record can be shown and never reach a server, if its phone is destroyed before it is copied. It stays, with its label,
//     on the phones that showed it. A revoked phone's goes once a server is back.
package live
