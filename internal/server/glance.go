package server

import "lifeboat/internal/event"

// A Glance reads the entries of many short charts, on any goroutine, as they were at one moment. It is for the
// hundreds of blood units that a long stay names: in a rebuild each turn on the server's thread takes milliseconds.
type Glance struct {
	Bytes func(event.Entity) int64 // about what Read would bring from the disk
	Read  func(event.Entity) ([]event.Entry, error)
}

// Glance gives each chart as EarlyChart does, with no standing.
func (s *Server) Glance() Glance {
	s.commit()
	view, order := s.ledger.View(), s.ledger.Order()
	stamps, holdingBack := view.Stamps(), s.holdingBack()
	snapshot, known, extent := s.guide().Snapshot(), s.ledger.Known(), s.extent
	unsettled := len(snapshot.Covers) > 0 && s.standing().Unsettled()
	return Glance{Bytes: view.FiledBytes, Read: func(entity event.Entity) ([]event.Entry, error) {
		entries, err := stamps(entity)
		entries = order.Arrange(entries)
		if holdingBack {
			entries = without(entries, order.Doubts(entries))
		}
		if merged, _, ok := snapshot.Lend(entity, entries, known, extent); ok && unsettled {
			entries = merged
		}
		return entries, err
	}}
}
