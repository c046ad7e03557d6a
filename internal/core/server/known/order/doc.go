// Package order turns stamps into history.
//
// History is nearly always the entries in order of position. There are five exceptions. The first two come from a server that
// died before its receipts were safe, so that phones sent the same writes to the next one:
//
//   - An event has two stamps. It counts once, at the earlier, and the later applies nothing.
//   - An event's first stamp is lost for good, and its second comes after a later event of the same phone. It keeps its
//     position, and is listed just before that later event. Otherwise a stop could come before the order that it stops.
//   - An import has brought an event that belongs earlier: in a page that was lost, or in a gap of an earlier import.
//     A note on the entry says where, and the rule above goes by that place.
//   - An event is stamped after one whose author had been shown it, as happens after an outage. It keeps its position,
//     and is listed just before the first event that depends on it (pull.go).
//   - A phone was restored, and a write that it lost is stamped after its later ones. It is listed just before those (branches.go).
//
// An [Index] is told of stamps, of edges, and of the links between a phone's boots. It gives an [Order], which lists only the
// exceptions, so that it stays small and a chart can be arranged without the rest of the history. The index stays small
// too: it keeps the ends of each [Stretch], and asks a [Source] for the stamps between them when it needs one.
//
// Its invariants:
//  1. The result depends only on the set of entries, and not on the order in which they were added or how
//     often. Pages come back in any order in a rebuild, and two servers with the same entries must give one answer.
//  2. No event is listed after a later event of its phone, as far as the links show which is later, nor after
//     an event that names it, unless a [Fence] shows that to be a mistake.
//  3. No clock is consulted, but for a phone's own between its branches, and for what lostlinks.go says of old exports.
//     Where the link between two boots is missing, their events are reported as unplaced, and
//     the server holds them back or says that their order is in doubt.
//  4. An Order never changes once it has been given, so any goroutine may read it.
//
// # Limits
//
// These bound promises 3 and 6 in docs/internals/promises.md.
//
//   - Writes can be listed too early if a server's clock is behind its predecessor's, or that one was over a day fast, or was
//     too slow to be believed while its phones were fast. Where the earlier write would then be current, the chart has an
//     alert. Records from 0.8.0 or earlier have none if the newer leader had heard of that term, and had opened eight since.
//   - With no server, a write names the record that it acts on, and each of its charts' latest, for up to 1,000 phones. It
//     follows the rest through those, so a missing record can leave two others in either order. Their chart is marked while it
//     is missing. A mistyped id can pass for a true one. It can move the writes that the named phone makes before it next
//     reaches a server.
//   - An event whose first stamp is lost keeps its new position, and is listed just before its phone's later events.
//   - The writes that a restored or damaged phone lost go before its new ones only if its clock agrees. A clone's write that
//     waits for a server with a slow clock leaves the same evidence, and is listed too early. Where the two disagree on a
//     triage or a place, the chart has an alert.
//   - Two boots of a phone are ordered by a link in the later one's events, and never by clocks. While the link is missing, a
//     rebuilding server holds back entries that could be out of order. If the rebuild ends without it, they are listed by
//     position, `except` names the phone, and their charts are marked.
//   - A rebuilding server may show less than it holds, while the link between two boots is missing.
//   - A phone keeps the order of the last chart that a server sent it. Otherwise it has only that chart's links to go by.
//   - A stamp's time can be wrong, so nothing is ordered by it. It goes backwards only if it was over five minutes ahead of
//     both the server's clock and an author's.
//   - A second stamp changes the fingerprints, and not the history.
package order
