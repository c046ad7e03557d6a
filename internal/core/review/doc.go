// Package review decides what becomes of the writing of revoked phones and servers.
//
// A stolen phone's writes may be false, and may equally be the only record of a dose. So they go neither into the
// history nor away: a Queue (this file) holds them until an operator accepts them. A server's revocation admits only
// what the revoking server knew of, and phones that were away may hold more of its runs, with safe writes among them.
// A Salvager (salvager.go) fetches those excluded runs. Their valid entries go into the history, and the rest to the Queue.
//
// Its invariants:
//  1. No held event is in any chart until an operator accepts it.
//  2. An event that was stamped before its phone's revocation was heard of stays in the history, since phones may have
//     acted on it. It is flagged instead (intruded.go).
//  3. Review outlives a server. The ids of held events go on the roster, and a phone keeps an excluded run until every
//     event in it is in the history and safe. What is imported for review goes to three phones in such a run (dockets.go).
//  4. A thief cannot fill the server's disk or the phones' rosters. Both are bounded, and what does not fit stays on
//     the phone that sent it.
//
// # Excluded runs
//
// A run is excluded if a revoked server sealed it, or stamped any of it, beyond what its revocation allows.
//
// After a revocation, a server that has rebuilt vouches on the roster for each page that the stolen key may seal, with its
// fingerprint and seals. A later server that has all of such a page, and finds another fingerprint, records a forgery and
// reloads. That excludes each seal of the page that was not vouched for, up to the finder's term, and such a run's entries are
// not allowed. Vouched positions are known to exist.
//
//  1. A client that knows of the revocation leaves the run out of its holdings, so it counts as no copy. It reports the run's
//     mark: the first 8 bytes of the SHA-256 of its key in the store.
//  2. The server fetches each mark once, with `AskExcluded`. A revoked phone is told of no revocation, so it is sent an `Ask`
//     for its void positions, in each form that it holds them.
//  3. The server seals again the entries that the revocation allows, and holds the others for review. One of those whose
//     position is valid and missing goes back there once it is accepted (vacant.go). The rest get new positions, and are
//     listed where they were.
//  4. Once every event of the run is in the history and safe, it sends `DropExcluded`. It puts the void positions of such
//     events on the roster as salvaged, after which they are no exception, and keep no phone from erasing itself.
//  5. Once the mission is closed, it does not wait for an event that a run only names. It stores such a run, and any shares
//     that are too few to decode, and then releases the phone. It does the same for a retiring phone's run, if a stamp of each
//     such event is written off and no act is pending. For an event with only a void stamp, it puts a trace on the roster, and
//     waits until three other phones hold that. Traced positions are an exception until they are salvaged.
//
// A retiring phone also treats as excluded any run that cannot be verified because a term's opening is lost. All of its events
// go to review. A server that has such a run on its own disk, and has lost only the opening of the term in which it was
// sealed, signs it again.
//
// A void position that the roster records as lost, by a term's lost end or a write-off, is never fetched. It counts as missing
// until its event is held for review or is in the history.
//
// A revoked phone is in no term, and sends no write unasked. The server answers each of its pings with an `AskOutbox` too. A
// server that lacks events which the roster names for review sends each mirror one as well, and gets those that it has copied
// (mirrored.go), or held while it led.
package review
