// Package event defines what phones write and what servers stamp. It knows nothing of medicine or sync.
//
// An [Event] is one write. It never changes, and a correction is another event. Its [ID] is made by its author, so it can
// be sent any number of times and count once. A server makes it an [Entry] by giving it a [Position]: a [Term], which is
// one spell of one server's leading, and the next number in that term. Only one server stamps in a term, so positions need
// no agreement, and a hole in the numbers shows that something is missing.
//
// Nearly every question in the protocol is about a set of positions: what a phone holds, what is safe, what is missing.
// [Spans] is such a set. It is kept in order, with no two spans that touch, so that equal sets are equal bytes and a
// history of millions of entries is a few spans.
//
// Hashes and signatures are over an entry's canonical bytes (binary.go), which therefore can never change. Whatever an
// event gains goes in its [Fields], such as the edges by which it names other records.
package event
