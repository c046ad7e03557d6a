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
//	outbox.go      the phone's own writes; submit.go and blobs.go send them; outboxstore.go and receipts.go store them
//	forms.go       the tokens by which a write that is entered twice counts once
//	headers.go     what it takes to make a form's damaged write again
//	seen.go        what a write says that its author had seen; recall.go and unheld.go help it
//	role.go        what the phone may do; user.go is who is using it
//	accesslog.go   what its users have read; notes.go opens restricted notes for them
//	sync.go        reports, and the runs that a server sends to be kept
//	shares.go      the erasure-coded shares that it holds
//	serve.go       answers to a rebuilding server; transfer.go sends them in pieces
//	prune.go       keeping within the budget; scope.go cuts pages down to one ward's charts
//	ceiling.go     keeping less once the storage has refused a write
//	forget.go      deleting old records, so that a lost phone tells little; retire.go deletes them all
//	scrub.go       looking for damage; reread.go deals with it
//
// # Limits
//
// These bound promises 1, 2, 4, 5, 10 and 15 in docs/internals/promises.md.
//
//   - A phone drops its duty or shares only if those alone pass its budget, and logs that. So its folder can pass the budget by
//     its roster, its outbox and receipts, each term's last index and, after about 330,000 forms, their tokens.
//   - A phone recognises a form for as long as it has its folder. A backup knows only earlier forms. If `phone run` cannot read
//     its list of forms, it refuses every write that it cannot tell from those, and says so. A form whose write was damaged
//     becomes that same write again, or is refused if too little is left.
//   - A full phone keeps the index of each unsafe write whose author has no receipt, up to a quarter beyond its budget. Past
//     that, a write that is sent again can leave a false gap. Nothing is lost, and it can be written off.
//   - A hung handshake costs about 2 s, and a second one 10 s. The phone takes writes meanwhile.
//   - When its storage refuses a write, a phone with no set budget frees a reserve of 32 MB for its own records, and lowers its
//     budget to what it holds, or to 64 MB. It drops no copy or symbol without a release. Its pictures move to phones that have
//     room. If none has, as at a site of three, they may fill that budget, and it takes no more copies of others' records. It
//     has no reserve again until a daily trial finds room.
//   - The page that is being filled is readable. That closes after a day, or later if it compresses to under 2 KiB, and stays
//     readable for a day more.
//   - So are pages and large bodies with too few shares, the phone's own unsafe writes, and all that an age, a scope or
//     `--keep-all` tells it to keep.
//   - Until it is revoked, a phone can ask for any chart. An app keeps the charts that were opened in the last day, and those
//     with an open alert or its own unsafe write. It knows which wristband each unit of blood went to.
//   - A snapshot has the patients who were in care or seen on the day that it was made. Only a server's key opens it.
//   - With no server, an app stores colleagues' records too. A running hub has up to 56 MiB of them in memory.
//   - Only a drill's scenario can give a phone a scope or an age. Neither hides the last day: with a server, such a phone keeps
//     every ward's tail readable, and the day's pages too until its ward could decode them. With no server, one with a scope
//     locks its spread copies as they come, unless it is a hub.
//   - Deleted bytes can stay in a browser's files or on flash. The phone's key opens them until that key is destroyed.
package phone
