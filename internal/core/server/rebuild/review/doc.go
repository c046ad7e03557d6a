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
//  3. Review outlives a server. Each held record is stamped inside a wrapper, which is kept like any entry (wrapping.go).
//     Its id and its charts go on the roster too, so a server that lacks that page still knows what it cannot vouch for.
//  4. A thief cannot fill the server's disk, or the phones. Both are bounded. What does not fit stays on the phone that
//     sent it, is counted and marks its chart, and is asked for again once a decision makes room (room.go).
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
//  3. The server seals again the entries that the revocation allows, and holds the others for review. Each of those is sealed at
//     its own position once it is accepted (inplace.go).
//  4. Once every event of the run is in the history and safe, at its own position if it is to go back there, it sends
//     `DropExcluded`. It puts the void positions of such events on the roster as salvaged, after which they are no exception,
//     and keep no phone from erasing itself.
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
// server that lacks events which the roster names for review sends each mirror one as well, and gets those that it held while
// it led and had not wrapped.
//
// # Limits
//
// These bound promises 3 and 7 in docs/internals/promises.md.
//
//   - A revoked server's record needs no review if its author's signed copy comes too. It keeps its position if that follows
//     all that the author had seen, and its stamp is within ten minutes of the author's clock. Until a phone with that stamp is
//     heard, it is listed at a new one.
//   - An accepted record of a revoked server keeps its position. It gets a new one only if another entry has taken that, or its
//     term's opening is lost, or 0.8.0 held it and no phone still has its entry.
//   - Revoking a server holds for review all that it stamped beyond what the revoking server knew of, even before the theft.
//     Phones keep those events, beyond their budgets, until they are accepted and safe. A phone that it enrolled unseen must
//     enrol again.
//   - A record that awaits review is stamped in a wrapper, and is as safe as that is. It stays on phones and in archives even
//     if it is rejected. So that a thief cannot fill the phones, only 8 MiB of one author's and 32 MiB in all are wrapped until
//     some are accepted, with as much again for pictures, and none while the phones are full. The rest stay on the server, on
//     its spares, mirrors and USB copy, and where they came from, and `if_server_died` counts them. Imported ones are always wrapped.
//   - The roster also names up to 2,048 events that await review. A replacement that lacks their wrappers lists them under
//     `except` until a phone brings them. It also marks their charts, unless only 0.7.0 ever had their bodies. Once their
//     author is written off, each mark becomes a dated caution. If over 64 charts have one, so does every chart from before then.
//   - A change of kit cannot tell a server that it never heard of from a thief's. That server's revocations are held until an
//     operator makes them again, and `except` says so.
//   - A snapshot that a server took before it knew of the revocation goes on lending its records to charts. What only a later
//     one has waits for review.
//   - A stolen key can seal other content for a position that is later accepted. An app that took that entry from the thief
//     shows it until it drops the chart.
//   - A stolen key can seal other content for positions that were once valid. A replacement throws that out once it has the
//     whole page, if the revoking server had those positions.
//   - If a term's opening is damaged everywhere, nobody can verify its records. Only an operator's acceptance puts them in the
//     history.
//   - In three cases a forgery and a true record give the same evidence. Refusing both could lose the only record of a dose, so
//     the server takes both and says what it could not check. First, a revoked server had signed for positions that the
//     revoking server lacks: they are a gap, and `except` counts for good each entry that fills one. Second, a replacement has
//     only part of a page under a revoked key's seal: `except` counts those entries until the rest comes. Third, only an
//     entry's index survives, and its author hands in the body: `status` counts it under `unchecked_bodies`, and if a
//     checkpoint covers it, a false body keeps the site from `whole`. journal/revoked-servers.md has the reasons and the tests.
package review
