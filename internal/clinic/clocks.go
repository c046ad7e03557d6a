package clinic

import "lifeboat/internal/event"

// checkClocks marks the records that claim to have been written well after they were stamped. One such dose would
// keep its order from ever falling due. The server's clock could be the wrong one, and then doses would fall due early,
// so it is believed only once a write made during its term has agreed with it.
func (h history) checkClocks() {
	var believed event.Term
	for _, r := range h {
		term, held := r.Position.Term, r.entry.Seen.All
		switch {
		case term == 0 || r.slowToArrive():
		case r.Time-r.entry.Stamped*1000 > lateAfter.Milliseconds():
			r.ahead = term == believed
		case len(held) > 0 && held[len(held)-1].Term == term:
			believed = term
		}
	}
}
