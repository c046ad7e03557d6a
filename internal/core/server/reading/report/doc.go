// Package report says where a site stands, in the terms that readers and operators are shown. It decides nothing about
// what is sent or stored.
//
// A Standing (standing.go) goes with every answer, and says how far that can be relied on. It is worked out from the
// history and the roll call (evidence.go). A Status (status.go) adds the phones and the pages. A Snapshot (snapshot.go)
// is the history at one moment, with its standing. From a Snapshot come the list of what is missing (gaplist.go) and
// the phones that are worth finding (leads.go).
//
// Its invariants:
//  1. Making a report signs, stores and sends nothing. So an operator who looks at a site does not change it.
//  2. A Snapshot never changes, and any goroutine may read it. A list of millions of holes takes seconds, and the
//     server's one thread must go on stamping meanwhile.
//  3. Where a report must guess, it errs on the bad side. A false alarm costs a look at the phones; false comfort can
//     cost the record.
package report
