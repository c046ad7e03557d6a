// Package live shows a phone what its colleagues write while there is no server. It runs over the links of package mesh.
//
// An author signs each write as a post, and sends it to one hub. Hubs pass every post to each other. Any other phone
// subscribes at one hub to the topics on its screens, and is sent their posts in batches. To subscribe, it sends a digest
// of the posts that it has, and is sent those that differ. That one exchange serves an app that opens late, a change of hub,
// a hub that has restarted, and two groups that meet.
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
//  5. A phone that has a server sends nothing, unless a phone that has none has lately asked it to.
//
// # Where things are
//
//	view.go    the inputs, and the order in which things are done
//	take.go    checking a post, and passing it on
//	pool.go    the posts in memory; digest.go compares two phones' posts
//	author.go  posting the phone's own writes
//	watch.go   a subscriber's side of a link; screens.go is what the app asks of it
//	feed.go    the other side; batch.go decides what goes in each batch
//	heard.go   who has been heard, and when
//	word.go    what each author signs for, so that no hub need be trusted; call.go asks for that afresh
//	outside.go records from the API, which nobody posts
//	streams.go compressing what goes over a link
package live
