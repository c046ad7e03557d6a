// Package phone is a phone's side of the protocol. It takes the user's writes and sees each one safe, keeps its part of
// the site's history within a budget, and hands that over when a server asks. Spares and USB copies run the same code as
// mirrors, which keep everything and write nothing.
//
// A phone decides very little. The server says what to keep and what to send, since only it sees every phone. What a
// phone does decide is whom to believe, and what to give up when it is full.
//
// # Driving it
//
// A Phone has no socket, file, clock or goroutine. A host calls [Phone.Connected], [Phone.Receive], [Phone.Tick] and
// [Phone.Write] on one goroutine, then [Phone.Drain]. It syncs the store, and only then acts on the [Output]. So
// whatever a phone tells its user or a server is already on its disk, and no code here need ask whether it is.
//
// # Invariants
//
//  1. A write stays in the outbox until a server says that it is safe. A receipt is not enough, as the server that
//     gave it may be destroyed before it has made any copy.
//  2. Each boot draws a new random number for its writes' ids. A counter on disk would repeat after a restore from
//     backup, and the server would take new writes for old ones. A link to the boot before keeps them in order.
//  3. A phone stores a term before it reports in it, and then takes nothing from a lower one. This is the fence: once a
//     new server has the phone's report, an old one cannot use the phone to make a write safe, or release its copies.
//  4. Its duty and its shares go only on a release, or when those alone pass the budget. They may be the last copies,
//     and everything else that it keeps is a cache.
//  5. A report or an acknowledgement names only what is stored and, as far as the phone knows, intact. A server calls
//     writes safe on that word. A read that fails takes a run out of the report, and only a bad checksum deletes it.
//  6. A write may claim to have seen too little, never too much. A false claim would hide a conflict, such as a second
//     dose, where a missing one only raises a needless alert.
//  7. Nothing goes to a server before it has proved that it was made with the site's kit.
//
// # Where things are
//
//	link.go        the handshake, the fence, and the switch on each message
//	silence.go     pings, and when to give up on a connection
//	outbox.go      the phone's own writes; submit.go sends them; outboxstore.go and receipts.go store them
//	forms.go       the tokens by which a write that is entered twice counts once
//	headers.go     what it takes to make a form's damaged write again
//	seen.go        what a write says that its author had seen; recall.go and unheld.go help it
//	role.go        what the phone may do; user.go is who is using it
//	accesslog.go   what its users have read; notes.go opens restricted notes for them
//	sync.go        reports, and the runs that a server sends to be kept
//	shares.go      the erasure-coded shares that it holds
//	serve.go       answers to a rebuilding server; transfer.go sends them in pieces
//	prune.go       keeping within the budget; scope.go cuts pages down to one ward's charts
//	forget.go      deleting old records, so that a lost phone tells little; retire.go deletes them all
//	scrub.go       looking for damage; reread.go deals with it
package phone
