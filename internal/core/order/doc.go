// Package order turns stamps into history.
//
// History is nearly always the entries in order of position. There are four exceptions. The first two come from a server that
// died before its receipts were safe, so that phones sent the same writes to the next one:
//
//   - An event has two stamps. It counts once, at the earlier, and the later applies nothing.
//   - An event's first stamp is lost for good, and its second comes after a later event of the same phone. It keeps its
//     position, and is listed just before that later event. Otherwise a stop could come before the order that it stops.
//   - An import has brought an event that belongs earlier: in a page that was lost, or in a gap of an earlier import.
//     A note on the entry says where, and the rule above goes by that place.
//   - An event is stamped after one whose author had been shown it, as happens after an outage. It keeps its position,
//     and is listed just before the first event that depends on it (pull.go).
//
// An [Index] is told of stamps, of edges, and of the links between a phone's boots. It gives an [Order], which lists only the
// exceptions, so that it stays small and a chart can be arranged without the rest of the history. The index stays small
// too: it keeps the ends of each [Stretch], and asks a [Source] for the stamps between them when it needs one.
//
// Its invariants:
//  1. The result depends only on the set of stamps and links, and not on the order in which they were added or how
//     often. Pages come back in any order in a rebuild, and two servers with the same entries must give one answer.
//  2. No event is listed after a later event of its phone, as far as the links show which is later, nor after
//     an event that names it, unless a [Fence] shows that to be a mistake.
//  3. No clock is consulted, but for what lostlinks.go says of old exports.
//     Where the link between two boots is missing, their events are reported as unplaced, and
//     the server holds them back or says that their order is in doubt.
//  4. An Order never changes once it has been given, so any goroutine may read it.
package order
