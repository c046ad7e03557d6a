package server

import (
	"fmt"

	"lifeboat/internal/model/event"
)

// A KeyClash is different writes under one idempotency key. A server refuses the second if it knows of the first,
// but it may not: the first can be on phones that are away, or on another server. Both then stay in the history,
// since only the caller knows which is right.
type KeyClash struct {
	Events    []event.ID       `json:"events"`
	Positions []event.Position `json:"positions"` // of each event
}

func (c KeyClash) Error() string {
	return fmt.Sprintf("one idempotency key was used for the different events %v, at %v; all are in the history, so correct any that is wrong",
		c.Events, c.Positions)
}

// Unwrap makes a clash one kind of ErrKeyReused.
func (KeyClash) Unwrap() error { return ErrKeyReused }

func (s *Server) keyClash(id event.ID) KeyClash {
	clash := KeyClash{Events: s.ledger.OfKey(id)}
	for _, id := range clash.Events {
		clash.Positions = append(clash.Positions, s.ledger.Stamps(id)[0])
	}
	return clash
}

func (s *Server) keyClashes() []KeyClash {
	clashes := []KeyClash{}
	for _, key := range s.ledger.SharedKeys() {
		clashes = append(clashes, s.keyClash(key))
	}
	return clashes
}
