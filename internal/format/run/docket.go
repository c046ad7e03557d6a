package run

import (
	"lifeboat/internal/model/event"
)

// A docket is a run in which 0.8.0 had phones keep imported events that awaited review. Its positions only number its
// entries. They are in a term that no server opens, so no roster lets them into the history.

// docketTerm has the number zero, which is below that of every real term.
var docketTerm = event.NewTerm(0, 0xd0c0e700).WithPageSize(event.MaxPageSize)

// IsDocket reports whether the run of some positions is one.
func IsDocket(s event.Span) bool { return s.Term == docketTerm }
