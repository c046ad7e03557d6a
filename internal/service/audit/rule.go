package audit

import (
	"context"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/service/cases"
)

// A Rule says what a server's route or command puts in the access log. Each must have one.
type Rule int

// The rules.
const (
	Nothing Rule = iota + 1 // it shows no patient's record and changes nothing, or its records name their own author
	Changes                 // each change that it makes, as the server makes it
	Itself                  // its handler logs the chart, note, export or sign-in, once it knows which
	List                    // a reading of a list, once in twelve hours
	Feed                    // an export, once in twelve hours, since it is asked for over and over
)

// OnArrival is what is logged before the request is handled, if anything.
func (r Rule) OnArrival() (action access.Action, logs bool) {
	switch r {
	case Nothing, Changes, Itself:
		return "", false
	case List:
		return access.ReadList, true
	case Feed:
		return access.Exported, true
	}
	panic("a route or command does not say what it logs")
}

// LogAct puts a change that leaves no mark on the roster in the log, before it is made.
func LogAct(ctx context.Context, backend cases.Backend, what string) error {
	return backend.Do(ctx, func(s *server.Server) { s.LogAct(what) })
}
