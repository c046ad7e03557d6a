package server

import "lifeboat/internal/model/event"

// A Glance reads the entries of many short charts, on any goroutine, as they were at one moment. It is for the
// hundreds of blood units that a long stay names: in a rebuild each turn on the server's thread takes milliseconds.
type Glance struct {
	Weight func(event.Entity) int64 // about the memory of what Read would bring from the disk
	Read   func(event.Entity) ([]event.Entry, error)
}

// Glance gives each chart as EarlyChart does, with no standing.
func (s *Server) Glance() Glance {
	read := s.Charts()
	snapshot, known, extent := s.guide().Snapshot(), s.ledger.Known(), s.history.Extent
	unsettled := len(snapshot.Covers) > 0 && s.standing().Unsettled()
	return Glance{Weight: s.ledger.View().FiledWeight, Read: func(entity event.Entity) ([]event.Entry, error) {
		entries, err := read(entity, nil)
		if merged, _, ok := snapshot.Lend(entity, entries, known, extent); ok && unsettled {
			entries = merged
		}
		return entries, err
	}}
}
