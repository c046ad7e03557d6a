package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Logged says that a term's access log has so many entries.
type Logged struct {
	_       struct{} `cbor:",toarray"`
	Term    event.Term
	Entries uint32
}

// A LogExtent is one thing that the roster says of a term's access log.
type LogExtent struct {
	Logged
	Ended bool // its server has said that there are no more
}

func (r *Roster) noteLogged(c Change) {
	if c.Logged != nil {
		r.logged = append(r.logged, LogExtent{Logged: *c.Logged, Ended: c.Open != nil})
	}
}

// LogExtents is all that the roster says of the access log. It names every term at least once.
func (r *Roster) LogExtents() []LogExtent {
	extents := slices.Clone(r.logged)
	for _, term := range r.terms {
		extents = append(extents, LogExtent{Logged: Logged{Term: term}})
	}
	return extents
}
