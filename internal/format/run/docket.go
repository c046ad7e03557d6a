package run

import (
	"slices"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
)

// A docket is a run of events that await review, and that came with no phone to keep them. Its positions only number its
// entries. They are in a term that no server opens, so no roster lets them into the history.

// docketTerm has the number zero, which is below that of every real term.
var docketTerm = event.NewTerm(0, 0xd0c0e700).WithPageSize(event.MaxPageSize)

// IsDocket reports whether the run of some positions is one.
func IsDocket(s event.Span) bool { return s.Term == docketTerm }

// SealDockets makes as few dockets of some events as their size allows.
func (s Signer) SealDockets(events []event.Event) (dockets []Run) {
	s.HoldsApart = false
	for some := range slices.Chunk(events, event.MaxPageSize) {
		entries := make([]event.Entry, len(some))
		counts := map[event.Entity]uint32{}
		for i, e := range some {
			entries[i] = event.Entry{Event: e, Position: event.Position{Term: docketTerm, Seq: uint32(i + 1)}}
			for _, entity := range e.Entities {
				counts[entity]++
				entries[i].Counts = append(entries[i].Counts, counts[entity])
			}
		}
		dockets = append(dockets, s.SealAll(entries, Whole, codec.Best)...)
	}
	return dockets
}
